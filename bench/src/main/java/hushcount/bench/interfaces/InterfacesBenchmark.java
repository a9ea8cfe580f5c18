package hushcount.bench.interfaces;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.formats.Json;
import hushcount.formats.input.EventReader.Format;
import hushcount.formats.output.RowFormat;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** One caller at a time, against three local nodes whose day has a release of a million rows. */
@Command(name = "interfaces", description = "Times every read, format and way of sending, on small and large inputs.")
public final class InterfacesBenchmark implements Callable<Void> {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final Instant LAST_MINUTE = MIDNIGHT.plus(Duration.ofMinutes(1438));
    private static final int LISTED_KEYS = 1_000_000;
    private static final int FILES = 3;
    private static final String SETTINGS = "privacy.epsilon = 1e7\ncaps.points = 100\ncaps.per_key = 1";
    private static final Map<Format, String> MEDIA_TYPES =
            Map.of(Format.NDJSON, "application/x-ndjson", Format.JSON, "application/json", Format.CSV, "text/csv");
    private static final int MANY = 300;
    private static final int FEW = 7;

    private int nextEvent;

    @Override
    public Void call() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.temporary()
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(MIDNIGHT)
                .start()) {
            Stopwatch watch = new Stopwatch();
            timeSend(watch, cluster);
            cluster.setClock(LAST_MINUTE.plus(Duration.ofMinutes(1)));
            cluster.awaitPublished(LAST_MINUTE);
            timeLookUps(watch, cluster.api(Role.ANALYST));
            timeListings(watch, cluster);
            timePosts(watch, cluster.api(Role.INGEST));
            Api operator = cluster.api(Role.OPERATOR);
            for (String path : List.of("/v1/status", "/v1/verdicts", "/v1/privacy", "/metrics")) {
                watch.time(path.substring(path.lastIndexOf('/') + 1), FEW, () -> discard(operator, path));
            }
            new CatalogueReads(watch, cluster, 1000).time();
            new CatalogueReads(watch, cluster, 5_000_000).time();
            watch.print();
        }
        return null;
    }

    private byte[] nextEvents(Format format, int count, Instant time) {
        nextEvent += count;
        return Plays.text(format, nextEvent - count, count, time);
    }

    /** Also fills the day. */
    private void timeSend(Stopwatch watch, LocalCluster cluster) throws IOException, InterruptedException {
        List<Path> files = new ArrayList<>();
        for (int i = 0; i < FILES; i++) {
            files.add(Files.write(
                    cluster.directory().resolve(i + ".ndjson"),
                    nextEvents(Format.NDJSON, LISTED_KEYS * Plays.PER_KEY / FILES, MIDNIGHT)));
        }
        Iterator<Path> next = files.iterator();
        watch.time("send_1000000", FILES - 1, () -> command(cluster, "send", next.next()));
        Path one = Files.write(cluster.directory().resolve("one.csv"), nextEvents(Format.CSV, 1, MIDNIGHT));
        watch.time("send_1", 3, () -> command(cluster, "send", one));
    }

    private static void timeLookUps(Stopwatch watch, Api analyst) throws IOException, InterruptedException {
        for (String path : List.of("counts", "series")) {
            Iterator<Map<String, String>> keys = Plays.keys(MANY + 1).iterator();
            watch.time(path + "_1_key", MANY, () -> discard(analyst, Api.withQuery("/v1/" + path, keys.next())));
        }
        for (int count : new int[] {100, 100_000}) {
            timeKeyList(watch, analyst, "counts_" + count + "_keys", Map.of("keys", Plays.keys(count)));
        }
        timeKeyList(
                watch,
                analyst,
                "groups_200000_keys",
                Map.of("keys", Plays.keys(200_000), "group_by", List.of("region")));
        timeKeyList(watch, analyst, "changes_100000_keys", Map.of("keys", Plays.keys(100_000), "since", MIDNIGHT));
    }

    private static void timeKeyList(Stopwatch watch, Api analyst, String name, Map<String, ?> request)
            throws IOException, InterruptedException {
        byte[] body = Json.write(request);
        watch.time(name, FEW, () -> requireOk(analyst.post("/v1/counts", "application/json", body)));
    }

    private static void timeListings(Stopwatch watch, LocalCluster cluster) throws IOException, InterruptedException {
        Api analyst = cluster.api(Role.ANALYST);
        watch.time("top_10", FEW, () -> discard(analyst, "/v1/top"));
        watch.time("top_10000", FEW, () -> discard(analyst, "/v1/top?n=10000"));
        watch.time("top_10_in_region", FEW, () -> discard(analyst, "/v1/top?region=SE"));
        watch.time("top_10_search", FEW, () -> discard(analyst, "/v1/top?search=abc"));
        watch.time("risers_10", FEW, () -> discard(analyst, "/v1/risers?since=" + MIDNIGHT));
        for (RowFormat format : List.of(RowFormat.NDJSON, RowFormat.CSV, RowFormat.PARQUET)) {
            watch.time(
                    "release_1000000_" + format.extension(),
                    3,
                    () -> discard(analyst, "/v1/releases/latest/counts?format=" + format.extension()));
        }
        watch.time(
                "stream_1439_markers", FEW, () -> discard(analyst, "/v1/releases/stream?to=latest&from=" + MIDNIGHT));
        Path file = cluster.directory().resolve("release.csv");
        watch.time("export_1000000_csv", 2, () -> command(cluster, "export", "--out", file));
        watch.time("get", 3, () -> command(cluster, "get", "track=t", "region=US"));
    }

    private void timePosts(Stopwatch watch, Api ingest) throws IOException, InterruptedException {
        for (Format format : Format.values()) {
            for (int count : new int[] {1, 10_000}) {
                int runs = 50;
                Iterator<byte[]> bodies = IntStream.rangeClosed(0, runs)
                        .mapToObj(_ -> nextEvents(format, count, LAST_MINUTE))
                        .toList()
                        .iterator();
                String mediaType = String.valueOf(MEDIA_TYPES.get(format));
                watch.time(
                        "post_" + count + "_" + format.name().toLowerCase(Locale.ROOT),
                        runs,
                        () -> requireOk(ingest.post("/v1/events", mediaType, bodies.next())));
            }
        }
    }

    private static void discard(Api api, String path) throws IOException {
        api.copy(path, OutputStream.nullOutputStream());
    }

    private static void requireOk(Api.Response answer) {
        if (answer.status() != 200) {
            throw new Failure("a request got status " + answer.status());
        }
    }

    private static void command(LocalCluster cluster, Object... arguments) throws IOException, InterruptedException {
        List<String> line = new ArrayList<>(List.of(System.getProperty("hushcount.root") + "/bin/hushcount"));
        Arrays.stream(arguments).map(Object::toString).forEach(line::add);
        line.addAll(List.of("--dir", cluster.directory().toString()));
        Path log = cluster.directory().resolve("command.log");
        if (new ProcessBuilder(line)
                        .redirectErrorStream(true)
                        .redirectOutput(log.toFile())
                        .start()
                        .waitFor()
                != 0) {
            throw new Failure(line + " failed: " + Files.readString(log));
        }
    }
}
