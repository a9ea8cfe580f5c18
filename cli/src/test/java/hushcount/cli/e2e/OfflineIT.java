package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.setup.DirectoryLock;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands that need no running cluster: replay and plan. */
@Lengthy
class OfflineIT {
    private static final Instant EVENING = Instant.parse("2026-03-05T22:59:59Z");

    @TempDir
    Path work;

    @Test
    void replayCountsShuffledEventsInTheirOwnMinutesAcrossMidnight() throws IOException {
        List<Play> plays = new ArrayList<>(Play.crowd(300, "a", "US", EVENING));
        plays.addAll(Play.crowd(200, "a", "NO", EVENING.plusSeconds(1)));
        plays.addAll(Play.crowd(150, "b", "US", EVENING.plus(ofHours(2))));
        IntStream.range(0, 3).forEach(i -> plays.add(new Play("r" + i, "fan", "a", "US", EVENING)));
        plays.add(plays.getFirst());
        plays.add(new Play("stray", "u", "a", "US", EVENING.minus(ofDays(400))));
        Collections.shuffle(plays, new Random(1));
        Files.writeString(work.resolve("plays"), "{\"broken\n" + Play.ndjson(plays));
        Files.writeString(work.resolve("exact.toml"), """
                privacy.epsilon = 1e7
                caps.per_key = 2
                rollups = [{key = ["track"], share = 0.3}]
                """);
        Cli cli = Cli.in(work);
        cli.run("replay", "plays", "--out", "out", "--config", "exact.toml").failsWith("--test");

        String totals = cli.run((Object[]) ("replay plays --out out --config exact.toml --test --every 1h"
                                + " --from 2026-03-05 --refused refused --json")
                        .split(" "))
                .exits(3);

        assertThat(Json.MAPPER.readTree(totals)).isEqualTo(Json.MAPPER.readTree("""
                {"read": 656, "counted": 652, "duplicate": 1, "late": 0, "early": 0, "capped": 1, "invalid": 1,
                 "skipped": 0, "unanswered": 0, "other_days": 1}"""));
        assertThat(counts("2026-03-05T2159Z")).isEmpty();
        assertThat(counts("2026-03-05T2259Z")).containsExactly(302L);
        assertThat(counts("2026-03-05T2359Z")).containsExactly(200L, 302L);
        assertThat(counts("by-track/2026-03-05T2359Z")).containsExactly(502L);
        assertThat(counts("2026-03-06T0059Z")).containsExactly(150L);
        assertThat(work.resolve("out").toFile().list()).hasSize(48 + 2);
        assertThat(work.resolve("out/replay.json")).content().contains("\"private\":false");
        assertThat(Files.readAllLines(work.resolve("refused")))
                .hasSize(2)
                .last()
                .asString()
                .contains("capped", "fan");
        cli.run("replay", "plays", "--out", "out").failsWith("not empty");
    }

    @Test
    void aStrayEventLeavesNoTraceOfItsDay() throws IOException {
        // The 5th lists a key, and the 7th only a rollup's: each of its regions is too small.
        List<Play> plays = new ArrayList<>(Play.crowd(8000, "a", "US", EVENING));
        IntStream.range(0, 8000).forEach(i -> plays.add(new Play("e", "u" + i, "b", "r" + i, EVENING.plus(ofDays(2)))));
        plays.add(new Play("before", "stray", "a", "US", EVENING.minus(ofDays(400))));
        plays.add(new Play("never", "stray", "a", "US", Instant.parse("2999-06-01T00:00:00Z")));
        plays.add(new Play("after", "stray", "a", "US", EVENING.plus(ofDays(3))));
        Files.writeString(work.resolve("plays"), Play.ndjson(plays));
        Files.writeString(work.resolve("rollup.toml"), "rollups = [{key = ['track'], share = 0.5}]");

        // A new release is a known key on the days around its date, whatever was played.
        // The stray event of the 8th moves the clock past the other's date.
        Files.writeString(
                work.resolve("titles.csv"),
                "track,title,artist,released\nb,Everywhere,Ada|Bo,2026-03-06\na,Secret,Ada,2026-03-08\n");

        Cli.Run run = replayDays("out", "--config", "rollup.toml", "--catalogue", "titles.csv", "--split", "artist=|");

        assertThat(run.err()).contains("2025-01-29 to 2999-06-01", "--from");
        assertWritten("out", "2026-03-05", "2026-03-06", "2026-03-07");
        assertThat(work.resolve("out/by-track").toFile().list()).hasSize(3);
        assertThat(work.resolve("out/2026-03-05T2359Z.ndjson"))
                .content()
                .contains("\"a\"")
                .doesNotContain("Secret");
        assertThat(counts("2026-03-07T2359Z")).isEmpty();
        assertThat(counts("by-track/2026-03-07T2359Z")).hasSize(1);
        assertThat(work.resolve("out/by-track/2026-03-07T2359Z.ndjson"))
                .content()
                .contains("Everywhere", "Ada; Bo");
        assertThat(work.resolve("out/replay.json"))
                .content()
                .contains("\"known_keys\":true")
                .doesNotContain("\"known_keys\":false");
    }

    @Test
    void aReplayThatListsNoKeyWritesOnlyNamedDaysUnlessItIsNotPrivate() throws IOException {
        Files.writeString(work.resolve("plays"), Play.ndjson(Play.crowd(1, "a", "US", EVENING)));
        Files.writeString(work.resolve("exact.toml"), "privacy.epsilon = 1e7");

        assertThat(replayDays("unnamed", "--test").err()).contains("No day lists a key", "--from and --to");
        assertThat(work.resolve("unnamed").toFile().list()).containsExactly("replay.json");
        assertWritten("unnamed");
        replayDays("from", "--from", "2026-03-04");
        assertWritten("from", "2026-03-04");
        replayDays("to", "--to", "2026-03-06");
        assertWritten("to", "2026-03-06");
        replayDays("exact", "--test", "--config", "exact.toml");
        assertWritten("exact", "2026-03-05");
    }

    @Test
    void anInputWithoutEventsGivesTheOutputOfASmallOne() throws IOException {
        Files.writeString(work.resolve("plays"), "");

        assertThat(replayDays("unnamed").err()).contains("no valid event");
        assertWritten("unnamed");
        replayDays("named", "--from", "2026-03-05", "--to", "2026-03-05");
        assertWritten("named", "2026-03-05");
        assertThat(work.resolve("named/replay.json"))
                .content()
                .contains("\"known_keys\":false")
                .doesNotContain("\"known_keys\":true");
    }

    @Test
    void oneListenerDoesNotDecideWhenOthersIdsAreForgotten() throws IOException {
        // The crowd uses its ids again just after the day of their first use is past the lateness.
        Instant again = Instant.parse("2026-03-06T01:05:00Z");
        List<Play> plays = new ArrayList<>();
        for (Instant time : List.of(EVENING, again)) {
            IntStream.range(0, 200).forEach(i -> plays.add(new Play("1", "u" + i, "a", "US", time)));
        }
        plays.add(new Play("x", "other", "b", "US", again.minusSeconds(15 * 60)));
        Files.writeString(work.resolve("plays"), Play.ndjson(plays));
        Files.writeString(work.resolve("exact.toml"), "privacy.epsilon = 1e7");

        replayDays("out", "--test", "--config", "exact.toml");

        assertThat(counts("2026-03-06T2359Z")).contains(200L);
    }

    @Test
    void aKilledReplayLeavesNoNodeAndNoSecrets() throws IOException {
        Files.writeString(work.resolve("plays"), "");
        Path temporary = Files.createDirectory(work.resolve("tmp"));
        Path afterPowerCut = Files.createDirectory(temporary.resolve("hushcount-1"));
        Files.createFile(afterPowerCut.resolve("temporary-cluster"));
        Files.createDirectory(temporary.resolve("hushcount-other"));
        Cli.Run run = Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", "-Djava.io.tmpdir=" + temporary)
                .start((Object[]) "replay plays --out out --from 2026-03-05 --to 2027-03-05".split(" "));
        run.await(() -> Files.exists(work.resolve("out/2026-03-05T0000Z.ndjson")));
        List<ProcessHandle> children = run.process().children().toList();
        try {
            Path node = Path.of(
                    temporary
                            .toFile()
                            .listFiles((_, name) -> name.matches(".*\\d{3}"))[0]
                            .getPath(),
                    "nodes/n1");
            ProcessHandle running = DirectoryLock.holder(node).orElseThrow();

            // As a service manager does, if it has no patience.
            children.forEach(ProcessHandle::destroy);
            run.process().destroyForcibly();

            // An orphan that nobody has reaped yet counts as alive, but has no command.
            Eventually.holdsWithin(
                    Cli.PATIENCE,
                    () -> temporary.toFile().list().length == 1
                            && running.info().command().isEmpty());
            assertThat(running.info().command()).isEmpty();
            assertThat(temporary.toFile().list()).containsExactly("hushcount-other");
        } finally {
            run.process().destroyForcibly();
            children.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    @KnownBug(ids = "N2205", shownBy = "the secrets that are left")
    void norDoesOneWhoseProcessesAreAllKilledAtOnce() throws IOException, InterruptedException {
        Files.writeString(work.resolve("plays"), "");
        Path temporary = Files.createDirectory(work.resolve("tmp"));
        Cli.Run run = Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", "-Djava.io.tmpdir=" + temporary)
                .start((Object[]) "replay plays --out out --from 2026-03-05 --to 2027-03-05".split(" "));
        try {
            run.await(() -> Files.exists(work.resolve("out/2026-03-05T0000Z.ndjson")));
        } finally {
            List<ProcessHandle> all = Stream.concat(
                            run.process().descendants(), Stream.of(run.process().toHandle()))
                    .toList();
            // Stopped first, or one could clean up after another.
            new ProcessBuilder(Stream.concat(
                                    Stream.of("kill", "-STOP"), all.stream().map(one -> Long.toString(one.pid())))
                            .toList())
                    .start()
                    .waitFor();
            all.forEach(ProcessHandle::destroyForcibly);
            Eventually.await(
                    "all have ended",
                    () -> all.stream().allMatch(one -> one.info().command().isEmpty()));
        }

        try (Stream<Path> left = Files.walk(temporary)) {
            assertThat(left.filter(Files::isRegularFile))
                    .as("the secrets that are left")
                    .noneMatch(file -> file.endsWith("node.json"));
        }
    }

    private Cli.Run replayDays(String out, String... options) {
        Cli.Run run = Cli.in(work)
                .run(Stream.concat(Stream.of("replay", "plays", "--every", "1d", "--out", out), Stream.of(options))
                        .toArray());
        run.ok();
        return run;
    }

    private void assertWritten(String out, String... days) throws IOException {
        assertThat(work.resolve(out).toFile().list((_, name) -> name.endsWith(".ndjson")))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(days).map(day -> day + "T2359Z.ndjson").toList());
        JsonNode manifest = Json.MAPPER.readTree(Files.readString(work.resolve(out + "/replay.json")));
        assertThat(manifest.required("days")
                        .valueStream()
                        .map(day -> day.required("day").asString()))
                .containsExactly(days);
    }

    /** Noise alone lists a new release on one day in ten, and such a row is unconfirmed. */
    private List<Long> counts(String release) throws IOException {
        return Files.readAllLines(work.resolve("out/" + release + ".ndjson")).stream()
                .map(Json.MAPPER::readTree)
                .filter(row -> !row.path("unconfirmed").asBoolean(false))
                .map(row -> row.required("count").asLong())
                .toList();
    }

    @Test
    void planRecommendsCapsThatFitASampleAndSaysThatItIsNotPrivate() throws IOException {
        // Everyone plays the same ten tracks, once each. Only half of the listeners fit the sample.
        StringBuilder csv = new StringBuilder("user,<b>,time\n");
        IntStream.range(0, 16_000)
                .forEach(i -> csv.append("u" + i / 10 + ",t" + i % 10 + "," + EVENING.minus(ofHours(i % 10)) + "\n"));
        Files.writeString(work.resolve("sample.csv"), csv);
        Files.writeString(work.resolve("old.toml"), """
                key = ["<b>"]
                caps.points = 3
                estimate.share = 0.2
                time.lateness = "2h"
                """);

        Cli.Run run = Cli.in(work).run((Object[]) ("plan sample.csv --config old.toml --listeners 50k --sample 10k"
                        + " --out plan.html --write-config new.toml --json")
                .split(" "));

        JsonNode plan = run.json();
        assertThat(run.err()).contains("not private");
        assertThat(plan.required("events").asLong()).isEqualTo(500_000);
        assertThat(plan.at("/current/capped_share").asDouble()).isEqualTo(0.7);
        assertThat(plan.at("/recommended/useful_share").asDouble()).isGreaterThan(0.99);
        assertThat(plan.at("/recommended/keys_listed").asLong()).isEqualTo(10);
        Settings written = SettingsToml.parse(Files.readString(work.resolve("new.toml")));
        assertThat(written.privacy().caps().points()).isEqualTo(10);
        assertThat(written.lateness().limit()).isEqualTo(ofHours(2));
        assertThat(work.resolve("plan.html"))
                .content()
                .contains("not private", "<polyline", "&lt;b>")
                .doesNotContain("<b>", "NaN", "Infinity");
    }
}
