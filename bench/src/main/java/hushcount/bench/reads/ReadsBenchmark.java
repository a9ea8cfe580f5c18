package hushcount.bench.reads;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Epsilon is high, so that a few minutes of events list tens of thousands of keys. */
@Command(name = "reads", description = "Offers three one-core nodes thousands of reads a second, beside ingest.")
public final class ReadsBenchmark implements Callable<Void> {
    private static final String SETTINGS = "privacy.epsilon = 20\ncaps.points = 20\ncaps.per_key = 1";

    @Option(names = "--cores", split = ",", description = "The core of each node.")
    private List<Integer> cores = List.of(0, 1, 2);

    @Option(names = "--cases", split = ",", description = "${COMPLETION-CANDIDATES}.")
    private List<Questions> cases = List.of(Questions.values());

    @Option(names = "--rate", description = "Reads offered a second.")
    private int rate = 5000;

    @Option(names = "--events", description = "Events a second.")
    private int events = 100_000;

    @Option(names = "--seconds", description = "How long each case is measured. One release falls into that time.")
    private int seconds = 60;

    @Option(names = "--warm-seconds", description = "How long each case runs before that.")
    private int warmSeconds = 60;

    @Override
    public Void call() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(cores.size())
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(Listening.MIDNIGHT)
                .javaOptions("-Xmx1g")
                .start()) {
            cluster.nodes().forEach(LocalNode::stop);
            for (int node = 0; node < cores.size(); node++) {
                cluster.nodes()
                        .get(node)
                        .startUnder(List.of("taskset", "-c", cores.get(node).toString()));
            }
            cluster.awaitReady();
            cluster.api(Role.OPERATOR)
                    .upload(
                            "/v1/catalogue",
                            Music.writeCatalogue(cluster.directory().resolve("catalogue.csv")),
                            Map.of());
            measureCases(cluster).put("listed_keys", checkRankings(cluster)).print();
        }
        return null;
    }

    private Figures measureCases(LocalCluster cluster) throws IOException, InterruptedException {
        Analysts analysts = new Analysts(cluster);
        Processes nodes =
                new Processes(cluster.nodes().stream().map(LocalNode::process).toList());
        Figures all = new Figures();
        try (Listening listening = new Listening(cluster);
                ExecutorService background = Executors.newCachedThreadPool()) {
            listening.fillDay();
            List<Future<Void>> loops = List.of(
                    background.submit(() -> listening.send(events)),
                    background.submit(() -> listening.release(Duration.ofSeconds(seconds))));
            try {
                for (Questions kind : cases) {
                    all.put(kind.name().toLowerCase(Locale.ROOT), measure(kind, rate, analysts, listening, nodes));
                }
                all.put("ingest_alone", measure(Questions.LOOK_UPS, 1, analysts, listening, nodes));
                loops.stream().filter(Future::isDone).findAny().ifPresent(ended -> {
                    throw new IllegalStateException("events or releases have stopped", ended.exceptionNow());
                });
            } finally {
                background.shutdownNow();
            }
        }
        return all;
    }

    private Figures measure(Questions kind, int perSecond, Analysts analysts, Listening listening, Processes nodes) {
        analysts.ask(kind, perSecond, Duration.ofSeconds(warmSeconds));
        listening.takeWaits();
        System.out.printf("Measuring %s at %d a second%n", kind, perSecond);
        Duration cpuBefore = nodes.cpu();
        Analysts.Outcome outcome = analysts.ask(kind, perSecond, Duration.ofSeconds(seconds));
        long answered = outcome.answeredMillis().getTotalCount();
        Figures figures = new Figures()
                .put("per_s", (double) answered / seconds)
                .put("refused", outcome.refused().sum())
                .put("p50_ms", outcome.answeredMillis().getValueAtPercentile(50))
                .put("p99_ms", outcome.answeredMillis().getValueAtPercentile(99))
                .put("bytes_per_answer", outcome.bytes().sum() / Math.max(1, answered))
                .put("busy_cores", nodes.cpu().minus(cpuBefore).toMillis() / 1e3 / seconds)
                .putAll(listening.takeWaits());
        figures.print();
        return figures;
    }

    /** Each label's risers must be the rows of a download, which no node keeps. Returns how many rows that has. */
    private static int checkRankings(LocalCluster cluster) {
        Api analyst = cluster.api(cluster.nodes().getFirst(), Role.ANALYST);
        String minute =
                analyst.read("/v1/releases/latest").require().required("minute").asString();
        List<JsonNode> rows = rowsOf(analyst, "/v1/releases/" + minute + "/counts?format=json&since=1h");
        for (int number = 0; number < Music.LABELS; number++) {
            String label = "Label" + number;
            List<JsonNode> expected = rows.stream()
                    .filter(row -> row.required("label").asString().equals(label))
                    .sorted(Comparator.comparingLong(
                            row -> -row.required("change").asLong()))
                    .limit(100)
                    .toList();
            if (!expected.equals(rowsOf(analyst, "/v1/risers?n=100&since=1h&minute=" + minute + "&label=" + label))) {
                throw new Failure("the risers of " + label + " differ from the download");
            }
        }
        return rows.size();
    }

    private static List<JsonNode> rowsOf(Api analyst, String path) {
        return analyst.read(path).require().required("rows").valueStream().toList();
    }
}
