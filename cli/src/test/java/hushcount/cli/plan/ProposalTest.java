package hushcount.cli.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.send.RefusalSamples;
import hushcount.cli.send.Row;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeptShare;
import hushcount.privacy.Parameters;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A thousand listeners each play a duet eight times, and skip it twice. */
class ProposalTest {
    private static final Parameters GIVEN = SettingsToml.parse("""
            rollups = [
              { key = ["artist"], from_catalogue = true, where = { type = "play" }, publish = "daily", share = 0.1, points = 32, per_key = 4 },
              { key = ["label"], from_catalogue = true, publish = "daily", share = 0.1, points = 25, per_key = 5 },
            ]
            """).privacy();

    @TempDir
    Path work;

    private final Random random = new Random(1);
    private Parameters budgetOfTables = GIVEN;

    private Proposal ask(String... questions) throws IOException {
        QuestionOptions options = new QuestionOptions();
        options.questions =
                Stream.of(questions).map(new Question.Converter()::convert).toList();
        options.catalogue = Files.writeString(work.resolve("tracks.csv"), "track,artist,label\nduet,Ada; Bo,Harbour\n");
        EventSample sample = new EventSample(options.ofRows(GIVEN), 1_000_000, new RefusalSamples(""));
        Row row = new Row(GIVEN.fields());
        for (int event = 0; event < 10_000; event++) {
            row.begin("test", event, 1000L * event, () -> new byte[0]);
            List<String> cells = List.of("e" + event, "u" + event / 10, "duet", "US", event % 10 < 8 ? "play" : "skip");
            for (int column = 0; column < cells.size(); column++) {
                row.set(
                        column,
                        cells.get(column).getBytes(UTF_8),
                        0,
                        cells.get(column).length());
            }
            sample.add(row);
        }
        return Proposal.search(
                sample.busiestDay(null),
                GIVEN,
                options.questions,
                0,
                new PrivateTables(sample, null, budgetOfTables, options.tablesIn(GIVEN), random));
    }

    @Test
    void aFilterAndADuetAreChargedAsAClusterChargesThem() throws IOException {
        assertThat(ask("artist:8k:1d:5%", "label:10k:1d:5%").current())
                .extracting(RollupForecast::kept)
                .containsExactly(0.5, 0.5);
    }

    @Test
    void proposesTheSmallestCapsThatLoseNothingAndTheLeastShareThatAnswers() throws IOException {
        Proposal proposal = ask("artist:8k:4d:1%");

        RollupForecast artist = proposal.proposed().getFirst();
        // Eight plays cost 64 points for each of the two artists, and proposals have two digits.
        assertThat(List.of(artist.points(), artist.perKey())).containsExactly(130, 8);
        assertThat(artist.answers()).isTrue();
        assertThat(artist.withShare(artist.rollup().share() - 0.001).answers()).isFalse();
        assertThat(artist.noise())
                .isCloseTo(
                        2 * Calibration.of(proposal.parameters()).stddev(1, 1439) / 32_000,
                        within(artist.noise() / 100));
        assertThat(proposal.parameters().keys().getLast())
                .isEqualTo(GIVEN.keys().getLast());
    }

    @Test
    void aQuestionThatTheBudgetCannotBuyTakesNoMoreOfItAndSpoilsNoOther() throws IOException {
        List<RollupForecast> proposed =
                ask("artist:100:1d:1%", "label:10k:1d:5%").proposed();

        assertThat(proposed).extracting(RollupForecast::answers).containsExactly(false, true);
        assertThat(proposed.getFirst().rollup().share()).isEqualTo(0.1);
    }

    @Test
    void theProposedSettingsSayWhatTheirCapsKeepAndCanBeReadBack() throws IOException {
        budgetOfTables = PrivateTablesTest.WITHOUT_NOISE;
        Parameters proposed = ask("artist:8k:4d:1%").parameters();
        Settings usual = Settings.DEFAULT;
        String written = SettingsToml.format(
                new Settings(proposed, usual.lateness(), usual.earliness(), 0, null, usual.watch()));

        assertThat(proposed.keys().get(1).rule().kept().rows()).endsWith(new KeptShare(8000, 1, 0.05));
        assertThat(SettingsToml.parse(written).privacy()).isEqualTo(proposed);
    }

    @Test
    void keptSharesOfRealEventsHaveNoise() throws IOException {
        KeptShare.Table first =
                ask("artist:8k:4d:1%").parameters().keys().get(1).rule().kept();

        assertThat(ask("artist:8k:4d:1%").parameters().keys().get(1).rule().kept())
                .as("two tables of the same events")
                .isNotEqualTo(first);
    }

    @Test
    void aQuestionNeedsItsRollup() {
        assertThatThrownBy(() -> ask("album:1k:1d:5%")).hasMessageContaining("no hourly or daily rollup by album");
    }
}
