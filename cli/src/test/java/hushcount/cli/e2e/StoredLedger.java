package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a stored cluster had been sent when it was killed, and what the release that wrote it made of the folder.
 *
 * @param clock the test clock at the kill
 */
record StoredLedger(List<Batch> sent, Instant clock, Outcome outcome) {
    static final Path FOLDER = Cli.ROOT.resolve("cli/src/test/formats/v3-ledgers");
    static final String RECORD = "ledger.json";

    private static final int TRACKS = 6000;
    private static final int EVENTS_A_REQUEST = 5000;

    /** Plays that a seed stands for. A track is drawn from all, or from a few that then reach the cap for one key. */
    record Batch(long seed, int events, int listeners, Instant time) {
        List<Play> plays() {
            Random random = new Random(seed);
            return Stream.generate(() -> new Play(
                            Long.toHexString(random.nextLong()),
                            "u" + (random.nextBoolean() ? 0 : random.nextInt(listeners)),
                            "t" + random.nextInt(random.nextInt(5) == 0 ? 10 : TRACKS),
                            "US",
                            time))
                    .limit(events)
                    .toList();
        }
    }

    /**
     * Statuses are by their second letter: counted, duplicate, capped and late are o, u, a and l.
     *
     * @param resent the statuses of all that had been sent, when it was sent again a minute later
     * @param fresh the statuses of new events of the same listeners, which go by the caps that they had used up
     * @param counts each track's exact count by region and in the rollup: in the first minute that had events, and in the last
     */
    record Outcome(String resent, String fresh, List<List<Long>> counts) {
        /** A request that had to be repeated finds its own events counted. One that counts twice shows in the counts. */
        Outcome {
            resent = resent.replace('o', 'u');
            fresh = fresh.replace('u', 'o');
        }
    }

    /** Starts the stored cluster with whichever program the tests run, and has it finish what it was doing. */
    static Outcome resume(Path zip, Path folder, List<Batch> sent, Instant clock) throws IOException {
        try (LocalCluster cluster = StoredCluster.unpack(zip, folder).start()) {
            cluster.api(Role.OPERATOR).admin(new AdminRequest.DeclareMoved());
            Instant now = clock.plus(ofMinutes(1));
            publishUntil(cluster, now);
            Tally tally = new Tally();
            String resent = send(cluster, tally, sent);
            String fresh = send(
                    cluster, tally, List.of(new Batch(0, 2000, sent.getLast().listeners(), now)));
            publishUntil(cluster, now.plus(ofMinutes(1)));

            List<List<Long>> counts = new ArrayList<>();
            for (Instant minute : List.of(sent.getFirst().time(), now)) {
                counts.add(countsAt(cluster, minute, Map.of("region", "US")));
                counts.add(countsAt(cluster, minute, Map.of()));
            }
            assertReleases(cluster, tally, now);
            settle(cluster, now.plus(ofMinutes(1)));
            return new Outcome(resent, fresh, counts);
        }
    }

    static void assertReleases(LocalCluster cluster, Tally tally, Instant minute) {
        Map<Map<String, String>, Long> acknowledged = tally.countsAt(minute);
        assertThat(countsAt(cluster, minute, Map.of("region", "US")))
                .as("the release, against the acknowledgements")
                .isEqualTo(keys(Map.of("region", "US")).stream()
                        .map(key -> acknowledged.getOrDefault(key, 0L))
                        .toList());
    }

    static String send(LocalCluster cluster, Tally tally, List<Batch> batches) {
        var statuses = new StringBuilder();
        for (Batch batch : batches) {
            List<Play> plays = batch.plays();
            for (int from = 0; from < plays.size(); from += EVENTS_A_REQUEST) {
                tally.post(
                                cluster.api(Role.INGEST),
                                plays.subList(from, Math.min(plays.size(), from + EVENTS_A_REQUEST)))
                        .forEach(status -> statuses.append(status.equals("late") ? 'l' : status.charAt(1)));
            }
        }
        return statuses.toString();
    }

    static void publishUntil(LocalCluster cluster, Instant time) {
        cluster.setClock(time);
        cluster.awaitPublished(time.minus(ofMinutes(1)));
    }

    /** A split waits for a seal, so the clock goes on meanwhile. */
    private static void settle(LocalCluster cluster, Instant from) {
        Instant[] now = {from};
        assertThat(Eventually.holdsWithin(Cli.PATIENCE, () -> {
                    now[0] = now[0].plus(ofMinutes(1));
                    publishUntil(cluster, now[0]);
                    return Eventually.holdsWithin(
                            ofSeconds(3),
                            () -> cluster.api(Role.OPERATOR).status().settled());
                }))
                .as(() -> cluster.api(Role.OPERATOR).status().toString())
                .isTrue();
        assertThat(cluster.api(Role.OPERATOR).status().problems()).isEmpty();
    }

    private static List<Long> countsAt(LocalCluster cluster, Instant minute, Map<String, String> otherFields) {
        return cluster.api(Role.ANALYST)
                .query("/v1/counts", Map.of("minute", minute, "keys", keys(otherFields)))
                .require()
                .required("rows")
                .valueStream()
                .map(row -> row.required("count").asLong())
                .toList();
    }

    private static List<Map<String, String>> keys(Map<String, String> otherFields) {
        return IntStream.range(0, TRACKS)
                .<Map<String, String>>mapToObj(track -> {
                    var key = new HashMap<>(otherFields);
                    key.put("track", "t" + track);
                    return key;
                })
                .toList();
    }
}
