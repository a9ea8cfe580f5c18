package hushcount.cli.api;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Fails a read of a body that has gone silent. The JDK's HTTP client times a request only until its headers come. */
final class StallGuard extends FilterInputStream {
    /** Asks whether the body's node shows no life, while another does. */
    interface Probe {
        boolean findsNodePaused() throws InterruptedException;
    }

    private final Duration patience;
    private final Probe probe;

    StallGuard(InputStream body, Duration patience, Probe probe) {
        super(body);
        this.probe = probe;
        this.patience = patience;
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
        if (in.available() > 0) {
            return in.read(into, from, most);
        }
        FutureTask<Integer> read = new FutureTask<>(() -> in.read(into, from, most));
        Thread.startVirtualThread(read);
        try {
            return await(read);
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            read.cancel(true);
        }
    }

    private int await(FutureTask<Integer> read) throws IOException, ExecutionException, InterruptedException {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            try {
                return read.get(PauseWatch.BETWEEN_PROBES.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (deadline.passed()) {
                    throw new IOException("nothing came for " + patience.toSeconds() + " s", e);
                }
                if (probe.findsNodePaused() && !read.isDone()) {
                    throw new IOException("the node has fallen silent", e);
                }
            }
        }
    }
}
