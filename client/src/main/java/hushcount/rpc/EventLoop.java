package hushcount.rpc;

import hushcount.env.Urgency;
import hushcount.wire.Bounds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** One of the few threads that read for all of a process's links, and finish the writes that did not fit at once. */
final class EventLoop {
    static final int COUNT = Bounds.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

    private static final System.Logger LOG = System.getLogger(EventLoop.class.getName());
    private static final int READ_BYTES = 256 * 1024;
    private static final Duration SWEEP_GAP = Duration.ofSeconds(10);
    private static final Duration HOGGING = Duration.ofSeconds(2);
    private static final List<EventLoop> LOOPS =
            IntStream.range(0, COUNT).mapToObj(EventLoop::start).toList();
    private static final AtomicInteger TURN = new AtomicInteger();

    private final Selector selector;
    private final FrameInput.Buffers buffers = new FrameInput.Buffers(READ_BYTES);

    private EventLoop(Selector selector) {
        this.selector = selector;
    }

    private static EventLoop start(int number) {
        try {
            EventLoop loop = new EventLoop(Selector.open());
            // Look-ups and seals pass through here. A JVM ignores priorities unless it is told otherwise, as a node is.
            Urgency.RELEASE.daemons("rpc-" + number).newThread(loop::run).start();
            return loop;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The key starts with no interests. */
    static SelectionKey register(SocketChannel channel, Link link) throws IOException {
        EventLoop loop = LOOPS.get(Math.floorMod(TURN.getAndIncrement(), LOOPS.size()));
        return channel.configureBlocking(false).register(loop.selector, 0, link);
    }

    private void run() {
        long sweptNanos = System.nanoTime();
        while (true) {
            try {
                selector.select(this::serve, SWEEP_GAP.toMillis());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (System.nanoTime() - sweptNanos > SWEEP_GAP.toNanos()) {
                sweptNanos = System.nanoTime();
                selector.keys().forEach(key -> ((Link) key.attachment()).closeIfStalled());
            }
        }
    }

    private void serve(SelectionKey key) {
        Link link = (Link) key.attachment();
        long startNanos = System.nanoTime();
        try {
            link.serve(key.readyOps(), buffers);
        } catch (IOException | RuntimeException e) {
            link.close(RpcException.describe(e));
        } catch (Error e) {
            // The other links of this thread must go on.
            LOG.log(Level.ERROR, "Closing " + link, e);
            link.close(e.toString());
        }
        long nanos = System.nanoTime() - startNanos;
        if (nanos > HOGGING.toNanos()) {
            LOG.log(Level.WARNING, "A message on " + link + " held up others for " + nanos / 1_000_000 + " ms");
        }
    }
}
