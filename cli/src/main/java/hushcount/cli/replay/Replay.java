package hushcount.cli.replay;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.read.Download;
import hushcount.cli.replay.DayChoice.Stretch;
import hushcount.cli.replay.ReplayCluster.Task;
import hushcount.cli.send.Progress;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.Totals;
import hushcount.cli.send.Uploader;
import hushcount.client.HushcountClient;
import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.Parameters;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Runs sorted events through throw-away clusters, and writes the releases of the days that {@link DayChoice} picks. */
final class Replay {
    private static final int WRITERS = 4;

    private final Spool spool;
    private final DayChoice choice;
    private final Settings settings;
    private final @Nullable CatalogueFile catalogue;
    private final Output output;
    private final AtomicLong releasesWritten = new AtomicLong();
    private final List<Stretch> stretches = new ArrayList<>();
    private final List<JsonNode> privacyByDay = new ArrayList<>();
    private boolean lastListsAKey;

    /** @param query tells the node how to read it */
    record CatalogueFile(Path path, Map<String, String> query) {}

    /** Where releases go. A release is written if it ends a span of {@code every} minutes since midnight. */
    record Output(Path folder, RowFormat format, int every) {}

    /** @param privacyByDay for each day that was written, its budget, caps and noise */
    record Result(List<Stretch> stretches, List<JsonNode> privacyByDay, boolean lastListsAKey) {}

    Replay(Spool spool, DayChoice choice, Settings settings, @Nullable CatalogueFile catalogue, Output output) {
        this.catalogue = catalogue;
        this.spool = spool;
        this.choice = choice;
        this.settings = settings;
        this.output = output;
    }

    static boolean isPrivate(Parameters privacy) {
        return privacy.epsilon() <= Parameters.MAX_PRODUCTION_EPSILON;
    }

    Result run(Totals totals, Refusals refusals) throws IOException, InterruptedException {
        long readBefore = totals.read();
        try (Progress _ = new Progress(() -> progress(totals.read() - readBefore))) {
            for (Integer first = choice.firstAfter(Integer.MIN_VALUE);
                    first != null;
                    first = choice.firstAfter(stretches.getLast().run().last())) {
                try (ReplayCluster cluster = new ReplayCluster(settings, first, spool.events(), catalogue != null)) {
                    if (catalogue != null) {
                        CatalogueUpload.send(cluster.local().api(Role.OPERATOR), catalogue.path(), catalogue.query());
                        // The client takes its fields from the newest plan.
                        cluster.moveClock(Minutes.firstOf(first));
                    }
                    HushcountClient client = cluster.local().client().oneOff().connect();
                    try {
                        Uploader uploader = new Uploader(client, totals, refusals);
                        record(cluster, runStretch(cluster, first, uploader));
                    } finally {
                        client.abort();
                    }
                }
            }
        }
        return new Result(stretches, privacyByDay, lastListsAKey);
    }

    private String progress(long sent) {
        return "%s  %s events sent, %s releases written"
                .formatted(
                        Progress.bar((double) sent / Math.max(1, spool.events())),
                        Totals.grouped(sent),
                        Totals.grouped(releasesWritten.get()));
    }

    /** A test shows every day that has events. Days that are known beforehand are written while they run. */
    private Stretch runStretch(ReplayCluster cluster, int first, Uploader uploader) {
        if (choice.namesBothEnds() || !isPrivate(settings.privacy())) {
            Stretch stretch = choice.stretchFrom(first, _ -> true);
            Task feed = () -> cluster.feed(spool, stretch.run(), uploader);
            cluster.complete(Stream.concat(Stream.of(feed), writers(cluster, stretch.run()))
                    .toList());
            return stretch;
        }
        Stretch stretch = choice.stretchFrom(first, day -> {
            cluster.complete(List.of(() -> {
                cluster.feed(spool, new Days(day, day), uploader);
                cluster.follow(Minutes.lastOf(day), Minutes.lastOf(day), _ -> {});
            }));
            return cluster.listsAKey(day);
        });
        stretch.written()
                .ifPresent(days -> cluster.complete(writers(cluster, days).toList()));
        return stretch;
    }

    private void record(ReplayCluster cluster, Stretch stretch) {
        stretches.add(stretch);
        stretch.written().ifPresent(days -> {
            IntStream.rangeClosed(days.first(), days.last()).forEach(day -> privacyByDay.add(cluster.privacyOf(day)));
            lastListsAKey = cluster.listsAKey(days.last());
        });
    }

    /** The writers take turns, since a small release is mostly a wait for the disk. */
    private Stream<Task> writers(ReplayCluster cluster, Days days) {
        return IntStream.range(0, WRITERS).mapToObj(turn -> () -> write(cluster, days, turn));
    }

    private void write(ReplayCluster cluster, Days days, int turn) throws IOException {
        Api api = cluster.api();
        cluster.follow(days.firstMinute(), days.lastMinute(), release -> {
            int ends = Minutes.of(release.toEpochMilli()) + 1;
            if (ends % output.every() == 0 && ends / output.every() % WRITERS == turn) {
                List<ReplayCluster.Key> keys = cluster.keysOf(Minutes.day(ends - 1));
                for (int key = 0; key < keys.size(); key++) {
                    List<String> fields = keys.get(key).fields();
                    Path folder = key == 0 ? output.folder() : output.folder().resolve(rollupFolder(fields));
                    if (ends % keys.get(key).minutesPerRelease() == 0) {
                        // One listener's late event moves the clock, and with it the cluster's embargo.
                        Download.ofKey(api, fields, output.format())
                                .asPublished()
                                .saveIn(folder, release);
                    }
                }
                releasesWritten.incrementAndGet();
            }
        });
    }

    private static String rollupFolder(List<String> fields) {
        return "by-" + String.join(",", fields.stream().map(Api::encode).toList());
    }
}
