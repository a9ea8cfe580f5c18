package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.fixtures.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One thread, and a clock that moves only by the work that it does. */
class ReadQueueTest implements Clock {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final int TIMEOUT_SECONDS = 20;
    private static final int SHARES = 4;
    private static final int READS = 100;

    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final ReadQueue queue = new ReadQueue(this, thread::add);
    private long nanos;

    @Test
    void readsKeepTheirOrderWhileTheNodeKeepsUp() {
        List<Integer> done = new ArrayList<>();
        List<Integer> minutes = List.of(3, 1, 7, 5);
        minutes.forEach(
                minute -> queue.forRead(minute, TIMEOUT_SECONDS * SECOND).execute(() -> {
                    nanos += SECOND;
                    done.add(minute);
                }));

        thread.forEach(Runnable::run);

        assertThat(done).isEqualTo(minutes);
    }

    @Test
    void theNewestMinuteCanBeReadUnderFourTimesTooMuchLoad() {
        List<Integer> ofNewest =
                IntStream.range(0, READS).filter(read -> read % 5 == 0).boxed().toList();

        assertThat(answeredOf(read -> ofNewest.contains(read) ? 1000 : read % 7))
                .containsAll(ofNewest);
    }

    @Test
    @KnownBug(ids = "H21", shownBy = "the later reads that were answered")
    void someReadsAreAnsweredIfTooManyCostlyOnesAreOfOneMinute() {
        assertThat(answeredOf(_ -> 1000))
                .filteredOn(read -> read >= READS / 2 && read < READS - TIMEOUT_SECONDS)
                .as("the later reads that were answered")
                .isNotEmpty();
    }

    /** A read comes every second, and each of its shares takes one. */
    private List<Integer> answeredOf(IntUnaryOperator minuteOfRead) {
        int[] sharesDone = new int[READS];
        for (int read = 0; read < READS || !thread.isEmpty(); ) {
            if (read < READS && nanos >= read * SECOND) {
                submit(read, minuteOfRead.applyAsInt(read), sharesDone);
                read++;
            } else {
                thread.remove().run();
            }
        }
        return IntStream.range(0, READS)
                .filter(read -> sharesDone[read] == SHARES)
                .boxed()
                .toList();
    }

    private void submit(int read, int minute, int[] sharesDone) {
        long deadline = nanos + TIMEOUT_SECONDS * SECOND;
        for (int share = 0; share < SHARES; share++) {
            queue.forRead(minute, deadline).execute(() -> {
                if (nanos < deadline) {
                    nanos += SECOND;
                    sharesDone[read]++;
                }
            });
        }
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        throw new UnsupportedOperationException("only the monotonic clock is set");
    }
}
