package hushcount.bench.reads;

import hushcount.cli.local.LocalCluster;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Asks at a steady rate, with analysts' tokens and their usual limits. A wait counts from when its question was due. */
final class Analysts {
    private static final int TOKENS = 20;
    private static final int CONNECTIONS_PER_NODE = 100;

    /** What came of some questions. One that could not be asked before the end is in neither count. */
    record Outcome(Histogram answeredMillis, LongAdder refused, LongAdder bytes) {}

    private final List<URI> urls;
    private final List<String> tokens = new ArrayList<>();

    Analysts(LocalCluster cluster) {
        System.setProperty("http.maxConnections", String.valueOf(CONNECTIONS_PER_NODE));
        urls = cluster.urls();
        for (int number = 0; number < TOKENS; number++) {
            tokens.add(Token.newSecret());
            cluster.api(Role.OPERATOR)
                    .admin(new AdminRequest.CreateToken(Token.of("reader-" + number, Role.ANALYST, tokens.getLast())));
        }
    }

    Outcome ask(Questions kind, int perSecond, Duration length) {
        Outcome outcome = new Outcome(new ConcurrentHistogram(2), new LongAdder(), new LongAdder());
        AtomicLong nextDue = new AtomicLong(System.nanoTime());
        long end = nextDue.get() + length.toNanos();
        long gap = TimeUnit.SECONDS.toNanos(1) / perSecond;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (int connection = 0; connection < CONNECTIONS_PER_NODE * urls.size(); connection++) {
                URI url = urls.get(connection % urls.size());
                String token = tokens.get(connection % TOKENS);
                threads.execute(() -> {
                    for (long due = nextDue.getAndAdd(gap);
                            due - end < 0 && System.nanoTime() - end < 0;
                            due = nextDue.getAndAdd(gap)) {
                        LockSupport.parkNanos(due - System.nanoTime());
                        ask(url.resolve(kind.draw(ThreadLocalRandom.current())), token, due, outcome);
                    }
                });
            }
        }
        return outcome;
    }

    /** The JDK's newer client would take more processor time than the nodes. */
    private static void ask(URI question, String token, long dueNanos, Outcome outcome) {
        try {
            HttpURLConnection request = (HttpURLConnection) question.toURL().openConnection();
            request.setRequestProperty("Authorization", "Bearer " + token);
            try (InputStream answer = request.getInputStream()) {
                outcome.bytes.add(answer.transferTo(OutputStream.nullOutputStream()));
            }
            outcome.answeredMillis.recordValue(Listening.millisSince(dueNanos));
        } catch (IOException refusal) {
            outcome.refused.increment();
        }
    }
}
