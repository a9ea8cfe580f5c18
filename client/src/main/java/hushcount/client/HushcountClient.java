package hushcount.client;

import hushcount.env.Environment;
import hushcount.rpc.TrustedCertificates;
import hushcount.wire.Verdicts;
import hushcount.wire.Watermark;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends events to a cluster, and keeps trying until each has a verdict. Safe for many threads: a program needs one.
 *
 * <pre>{@code
 * try (var client = HushcountClient.builder().url("https://n1:7700").token(token).trust(caFile).connect()) {
 *     Verdicts verdicts = client.send(events).join();
 * }
 * }</pre>
 */
public final class HushcountClient implements AutoCloseable {
    private final NetworkTransport transport;
    private final IngestEngine engine;
    private volatile @Nullable WatermarkTimer watermarks;

    private HushcountClient(NetworkTransport transport, IngestEngine engine) {
        this.transport = transport;
        this.engine = engine;
    }

    public static Builder builder() {
        return new Builder();
    }

    /** The fields that the cluster needs of every event. */
    public List<String> fields() {
        return engine.fields();
    }

    /** See {@link IngestEngine#newBuffer(int)}. */
    public EventBuffer newBuffer(int expectedEvents) {
        return engine.newBuffer(expectedEvents);
    }

    /** See {@link IngestEngine#newBuffer(List, int)}. */
    public EventBuffer newBuffer(List<String> fields, int expectedEvents) {
        return engine.newBuffer(fields, expectedEvents);
    }

    /**
     * Waits while the client's memory is full, then returns the future verdicts, in the order of the events. The future
     * fails, and later calls throw, only with an {@link IngestException}.
     */
    public CompletableFuture<Verdicts> send(EventBuffer events) throws InterruptedException {
        return engine.send(events);
    }

    /** Like {@link #send(EventBuffer)}. */
    public CompletableFuture<Verdicts> send(List<Event> events) throws InterruptedException {
        List<String> fields = events.stream()
                .flatMap(event -> event.fields().keySet().stream())
                .distinct()
                .toList();
        EventBuffer buffer = newBuffer(fields, events.size());
        for (Event event : events) {
            event.fields().forEach((name, value) -> buffer.set(buffer.column(name), value));
            buffer.set(EventBuffer.EVENT_ID, event.eventId()).set(EventBuffer.USER, event.user());
            // This conversion saturates, where Instant.toEpochMilli would throw.
            buffer.add(TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, event.time())));
        }
        return send(buffer);
    }

    /** Like {@link Builder#source}, for a producer that can see how far it has read. The client must be {@link Builder#oneOff}. */
    public void readFrom(String source, Backlog backlog) {
        startWatermarks(checkedName(source), backlog);
    }

    private synchronized void startWatermarks(String source, Backlog backlog) {
        if (watermarks != null) {
            throw new IllegalStateException("the client sends watermarks already");
        }
        WatermarkTimer timer = new WatermarkTimer(source, backlog, transport::watermark);
        watermarks = timer;
        timer.start();
    }

    private static String checkedName(String source) {
        if (source.isEmpty() || !Watermark.isName(source)) {
            throw new IllegalArgumentException("a source's name has 1 to 64 printable ASCII characters");
        }
        return source;
    }

    /** Waits until all that was sent before has its verdicts, and their callbacks have returned. Not for callbacks. */
    public void flush() throws InterruptedException {
        engine.flush();
    }

    /** Says that the program is failing, so that the cluster misses it after {@link #close} as if it had died. */
    public void noteFailure() {
        Optional.ofNullable(watermarks).ifPresent(WatermarkTimer::noteFailure);
    }

    /** Stops without waiting. Events without a verdict get {@code retry}. */
    public void abort() {
        engine.close();
        WatermarkTimer timer = watermarks;
        if (timer == null) {
            transport.close();
        } else {
            var unused = timer.end().thenRun(transport::close);
        }
    }

    /** Flushes, also what callbacks send meanwhile, then stops. An interrupt makes it {@link #abort}. */
    @Override
    public void close() {
        try {
            engine.drain();
            Optional.ofNullable(watermarks).ifPresent(WatermarkTimer::endAndWait);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            abort();
        }
    }

    /** The settings of a client. It needs a URL and a token. */
    public static final class Builder {
        private List<URI> urls = List.of();
        private String token = "";
        private @Nullable Path authorityFile;
        private int memoryBytes = Limits.DEFAULT_MEMORY_BYTES;
        private @Nullable Duration deadline;
        private @Nullable Duration stuckAfter;
        private @Nullable String source = "";

        private Builder() {}

        public Builder url(String url) {
            return urls(List.of(URI.create(url)));
        }

        /** The HTTP addresses of a few nodes. One that answers is enough; it names the rest. */
        public Builder urls(List<URI> urls) {
            this.urls = List.copyOf(urls);
            return this;
        }

        /** A token with the ingest role. */
        public Builder token(String token) {
            this.token = token.strip();
            return this;
        }

        /** The cluster's ca.pem. Without it, https URLs are checked against the JDK's trusted authorities. */
        public Builder trust(@Nullable Path authorityFile) {
            this.authorityFile = authorityFile;
            return this;
        }

        /** See {@link Limits}. The default is 64 MiB. */
        public Builder memoryBytes(int memoryBytes) {
            this.memoryBytes = memoryBytes;
            return this;
        }

        /** See {@link Limits}. By default there is none. */
        public Builder deadline(@Nullable Duration deadline) {
            this.deadline = deadline;
            return this;
        }

        /** See {@link Limits}. By default a stuck shard's events wait. */
        public Builder stuckAfter(@Nullable Duration stuckAfter) {
            this.stuckAfter = stuckAfter;
            return this;
        }

        /**
         * Names the input, such as a queue, that fills while no producer of this name runs. The time that it has missed is then
         * marked even if it was stopped on purpose.
         */
        public Builder source(String name) {
            source = checkedName(name);
            return this;
        }

        /** For a job that sends what it has and ends. The cluster then does not miss it if it dies. */
        public Builder oneOff() {
            source = null;
            return this;
        }

        /** Fetches the route. The exception says why each URL failed. */
        public HushcountClient connect() throws IOException, InterruptedException {
            Limits limits = new Limits(memoryBytes, deadline, stuckAfter);
            if (urls.isEmpty()) {
                throw new IOException("no URL was given");
            }
            if (!token.matches("[!-~]{1,1024}")) {
                throw new IOException("the token is missing, or holds characters that no token has");
            }
            for (URI url : urls) {
                HttpRoutes.check(url);
                if (HttpRoutes.isSecure(url) != HttpRoutes.isSecure(urls.get(0))) {
                    throw new IOException("the URLs mix http and https");
                }
            }
            NetworkTransport transport = new NetworkTransport(urls, tls(), token);
            try {
                IngestEngine engine = new IngestEngine(Environment.SYSTEM, transport, transport.bootstrap(), limits);
                HushcountClient client = new HushcountClient(transport, engine);
                if (source != null) {
                    client.startWatermarks(source, new Backpressure(engine));
                }
                return client;
            } catch (IOException | InterruptedException e) {
                transport.close();
                throw e;
            }
        }

        private @Nullable SSLContext tls() throws IOException {
            if (!HttpRoutes.isSecure(urls.get(0))) {
                return null;
            }
            try {
                return authorityFile == null ? SSLContext.getDefault() : TrustedCertificates.context(authorityFile);
            } catch (NoSuchAlgorithmException e) {
                throw new IOException("this JDK has no TLS", e);
            }
        }
    }
}
