package hushcount.cli.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.privacy.KeptShare;
import hushcount.privacy.KeySpec;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The files that {@code plan --ask} reads and writes. Unless a test says otherwise, each listener plays one track eight times. */
class AskTest {
    private static final String CATALOGUE = "track,artist\nt,Ada\n";
    private static final String WITHOUT_NOISE = "--epsilon=1e7";

    @TempDir
    Path work;

    private Path catalogue;

    @BeforeEach
    void writeCatalogue() throws IOException {
        catalogue = Files.writeString(work.resolve("tracks.csv"), CATALOGUE);
    }

    private KeySpec ask(int listeners, String output, String... options) throws IOException {
        return ask(IntStream.range(0, 8 * listeners).mapToObj(event -> "u" + event / 8 + ",t"), output, options);
    }

    /** Each play is a listener and a track. Returns the rollup as it was written. */
    private KeySpec ask(Stream<String> plays, String output, String... options) throws IOException {
        Path events = Files.write(
                work.resolve("day.csv"),
                Stream.concat(Stream.of("user,track,region,time"), plays.map(play -> play + ",US,2026-03-06T05:00:00Z"))
                        .toList());
        Path config = Files.writeString(work.resolve("old.toml"), """
                watch.share = 0.5
                rollups = [{ key = ["artist"], from_catalogue = true, publish = "daily", share = 0.1, points = 32, per_key = 4 }]
                """);
        PlanCommand command = new PlanCommand();
        command.tableNoise = () -> new Random(1);
        new CommandLine(command)
                .parseArgs(Stream.concat(
                                Stream.of(
                                        events.toString(),
                                        "--config=" + config,
                                        "--catalogue=" + catalogue,
                                        "--write-config=" + work.resolve(output)),
                                Stream.of(options))
                        .toArray(String[]::new));
        assertThat(command.call()).isZero();
        return SettingsToml.parse(Files.readString(work.resolve(output)))
                .privacy()
                .keys()
                .getLast();
    }

    @Test
    void measuringLeavesTheShareAndTheCapsAndReadsACompressedCatalogue() throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(catalogue))) {
            out.write(CATALOGUE.getBytes(UTF_8));
        }

        KeySpec rollup = ask(200, "new.toml", "--ask=artist:1600:7d:7.5%", "--measure-only", WITHOUT_NOISE);

        assertThat(rollup.share()).isEqualTo(0.1);
        assertThat(rollup.caps().perKey()).isEqualTo(4);
        assertThat(rollup.rule().kept().events()).isEqualTo(1600);
        assertThat(rollup.rule().kept().rows()).endsWith(new KeptShare(800, 0.5, 0.06));
    }

    @Test
    void aBotThatLoopsOneArtistDoesNotPassForWhatTheCapsTakeFromAll() throws IOException {
        List<String> tracks = new ArrayList<>(List.of("track,artist"));
        List<String> plays = new ArrayList<>(nCopies(3000, "bot,t0"));
        for (int artist = 0; artist < 100; artist++) {
            tracks.add("t" + artist + ",Artist " + artist);
            for (int fan = 0; fan < 10; fan++) {
                plays.addAll(nCopies(2, "u" + artist + "-" + fan + ",t" + artist));
            }
        }
        Files.write(catalogue, tracks);

        // The caps keep 40% of all these plays together, and every play of 99 artists.
        assertThat(ask(plays.stream(), "new.toml", "--ask=artist:20:7d:10%", "--measure-only", WITHOUT_NOISE)
                        .rule()
                        .kept()
                        .rows())
                .extracting(KeptShare::share)
                .containsExactly(1.0, 1.0, 1.0);
    }

    @Test
    void aQuestionCannotTakeWhatTheWatchListLeavesTheMainKey() throws IOException {
        // It would take a share of 0.36.
        assertThat(ask(2000, "new.toml", "--ask=artist:1600:1d:4%").share()).isLessThanOrEqualTo(0.25);
    }

    @Test
    void theSettingsAreNotWrittenOverTheCatalogue() {
        assertThatThrownBy(() -> ask(200, "tracks.csv", "--ask=artist:1600:7d:10%"))
                .hasMessageContaining("is an input file");
        assertThat(catalogue).hasContent(CATALOGUE);
    }

    @ParameterizedTest
    @CsvSource({"--sample=10k, more events than --sample", "--listeners=1500, more listeners than --listeners"})
    void noTableIsWrittenFromASampleThatExactCountsHaveCut(String option, String cause) {
        assertThatThrownBy(() -> ask(2000, "new.toml", "--ask=artist:1600:7d:10%", option))
                .hasMessageContaining(cause);
        assertThat(work.resolve("new.toml")).doesNotExist();
    }

    @Test
    void norFromOneWhoseEventsTheNoiseHides() {
        assertThatThrownBy(() -> ask(200, "new.toml", "--ask=artist:1600:7d:10%"))
                .hasMessageContaining("too few listeners");
    }

    @Test
    void aFewListenersDecideNoCaps() {
        assertThatThrownBy(() -> ask(3, "new.toml", "--ask=artist:1600:7d:10%"))
                .hasMessageContaining("too few listeners");
    }

    @Test
    void aColumnThatTheCatalogueLacksIsNamed() throws IOException {
        Files.writeString(catalogue, "track,title\nt,Ember\n");

        assertThatThrownBy(() -> ask(200, "new.toml", "--ask=artist:1600:7d:10%"))
                .hasMessageContaining("has no column artist");
    }
}
