package hushcount.cli.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.send.RefusalSamples;
import hushcount.cli.send.Row;
import hushcount.privacy.KeptShare;
import hushcount.privacy.Parameters;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of 10,000 listeners plays the hit eight times, of which four count, and twice a track that has few other fans. */
class PrivateTablesTest {
    static final Parameters WITHOUT_NOISE =
            SettingsToml.parse("privacy.epsilon = 1e7").privacy();

    private static final Parameters GIVEN = SettingsToml.parse("""
            rollups = [{ key = ["track"], publish = "daily", share = 0.1, points = 32, per_key = 4 }]
            """).privacy();

    private final QuestionOptions options = new QuestionOptions();
    private final Row row = new Row(GIVEN.fields());
    private EventSample sample;

    @BeforeEach
    void listen() throws IOException {
        options.questions = List.of(new Question.Converter().convert("track:1k:1d:10%"));
        sample = new EventSample(options.ofRows(GIVEN), 1_000_000, new RefusalSamples(""));
        for (int listener = 0; listener < 10_000; listener++) {
            play("u" + listener, "hit", 8);
            play("u" + listener, "t" + listener / 5, 2);
        }
    }

    @Test
    void largeAndSmallKeysGetTheirOwnShares() {
        KeptShare.Table table = measure(1);

        assertThat(table.events()).isBetween(98_000L, 100_000L);
        assertThat(table.rows().getFirst().share()).isCloseTo(1, within(0.011));
        assertThat(table.rows().getLast().share()).isCloseTo(0.5, within(0.011));
        assertThat(table.rows().getLast().count()).isEqualTo(40_000);
    }

    @Test
    void aListenerWithAsManyEventsAsAllOthersDoesNotShowThroughTheSameNoise() throws IOException {
        KeptShare.Table without = measure(1);
        for (int track = 0; track < 2000; track++) {
            play("heavy", "t" + track, 50);
        }

        assertThat(measure(1)).isEqualTo(without);
    }

    private KeptShare.Table measure(long seed) {
        KeptTables tables = new PrivateTables(sample, null, GIVEN, 1, new Random(seed));
        Proposal proposal = Proposal.measure(sample.busiestDay(null), GIVEN, options.questions, tables);
        return proposal.parameters().keys().getLast().rule().kept();
    }

    private void play(String listener, String track, int times) throws IOException {
        List<String> cells = List.of("e", listener, track, "US");
        for (int time = 0; time < times; time++) {
            row.begin("test", time, 0L, () -> new byte[0]);
            for (int column = 0; column < cells.size(); column++) {
                byte[] cell = cells.get(column).getBytes(UTF_8);
                row.set(column, cell, 0, cell.length);
            }
            sample.add(row);
        }
    }
}
