package hushcount.bench.fleet;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.client.HushcountClient;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Connects producers. */
public final class Clients {
    /** Several seconds of the fastest thread's events. */
    private static final int MEMORY_BYTES = 256 << 20;

    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private Clients() {}

    /** Each producer asks another node for its routes, and waits for a cluster that is still starting. */
    public static HushcountClient connect(Connection connection, Share share) throws IOException, InterruptedException {
        return connect(connection, share, 1);
    }

    /** The same for a client that several threads fill. */
    public static HushcountClient connect(Connection connection, Share share, int threads)
            throws IOException, InterruptedException {
        int memoryBytes = (int) Math.min(Integer.MAX_VALUE, (long) threads * MEMORY_BYTES);
        List<URI> urls = new ArrayList<>(connection.urls());
        Collections.rotate(urls, -share.part());
        Deadline deadline = Deadline.after(PATIENCE);
        while (true) {
            try {
                return connection.client().urls(urls).memoryBytes(memoryBytes).connect();
            } catch (IOException e) {
                if (deadline.passed()) {
                    throw e;
                }
                Thread.sleep(Duration.ofSeconds(5));
            }
        }
    }
}
