package hushcount.bench.speed;

import hushcount.bench.Figures;
import hushcount.cli.api.Access;
import hushcount.cli.api.Deadline;
import hushcount.cli.local.LocalCluster;
import hushcount.formats.Json;
import hushcount.rpc.TrustedCertificates;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/**
 * Times look-ups of the latest release while the load runs: one at a time, through each node in turn. It is a process of
 * its own, as an analyst is, so that the sender's threads and collector do not count as the cluster's delay. For
 * the same reason it uses a blocking client: the JDK's newer one hands each request through several threads.
 */
final class LookUpWatch {
    private static final Duration PAUSE = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String TOKEN = "HUSHCOUNT_TOKEN";

    private final Process process;

    /** It starts early, counts from {@code from}, and ends by itself. */
    LookUpWatch(LocalCluster cluster, Instant from, Instant until) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmn256m",
                LocalCluster.QUICK_START,
                "-cp",
                System.getProperty("java.class.path"),
                LookUpWatch.class.getName(),
                from.toString(),
                until.toString(),
                String.valueOf(Access.caFile(cluster.directory()))));
        cluster.urls().forEach(url -> command.add(url.toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put(TOKEN, cluster.token(Role.ANALYST));
        process = builder.start();
    }

    JsonNode figures() throws IOException {
        return Json.MAPPER.readTree(process.getInputStream().readAllBytes());
    }

    /** Takes the two times, the certificate authority's file, and the nodes' URLs. */
    static void main(String[] arguments) throws IOException {
        HttpsURLConnection.setDefaultSSLSocketFactory(
                TrustedCertificates.context(Path.of(arguments[2])).getSocketFactory());
        List<URI> nodes = Arrays.stream(arguments).skip(3).map(URI::create).toList();
        Histogram times = watch(nodes, Instant.parse(arguments[0]), Instant.parse(arguments[1]));
        new Figures()
                .put("count", times.getTotalCount())
                .put("p50_ms", times.getValueAtPercentile(50) / 1e3)
                .put("p90_ms", times.getValueAtPercentile(90) / 1e3)
                .put("p99_ms", times.getValueAtPercentile(99) / 1e3)
                .print();
    }

    /** Any key will do, since an answer takes as long whether or not its key was played. */
    private static Histogram watch(List<URI> nodes, Instant from, Instant until) throws IOException {
        Histogram times = new Histogram(3);
        for (int turn = 0; Instant.now().isBefore(until); turn++) {
            long start = System.nanoTime();
            URI url = nodes.get(turn % nodes.size()).resolve("/v1/counts?region=US&track=t" + turn);
            if (isAnswered(url) && Instant.now().isAfter(from)) {
                times.recordValue((System.nanoTime() - start) / 1000);
            }
            Deadline.sleep(PAUSE);
        }
        return times;
    }

    private static boolean isAnswered(URI url) throws IOException {
        HttpsURLConnection request = (HttpsURLConnection) url.toURL().openConnection();
        request.setRequestProperty("Authorization", "Bearer " + System.getenv(TOKEN));
        request.setReadTimeout(Math.toIntExact(PATIENCE.toMillis()));
        boolean answered = request.getResponseCode() == 200;
        try (InputStream body = answered ? request.getInputStream() : request.getErrorStream()) {
            body.readAllBytes();
        }
        return answered;
    }
}
