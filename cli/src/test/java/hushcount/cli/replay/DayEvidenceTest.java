package hushcount.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DayEvidenceTest {
    private static final int DAYS = 30;
    private static final int RECORDS_A_DAY = 400;

    private record Line(int day, boolean isValid) {}

    /** One day of thirty has lost a fifth or more of its records, in a row. The files are in the order of time, and end anywhere. */
    @Test
    void aDamagedDayIsDoubtedHoweverSoundTheOthersAre() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            int damaged = random.nextInt(DAYS);
            int lost = random.nextInt(RECORDS_A_DAY / 5, RECORDS_A_DAY + 1);
            int firstLost = random.nextInt(RECORDS_A_DAY - lost + 1);
            List<Line> lines = new ArrayList<>();
            for (int record = 0; record < DAYS * RECORDS_A_DAY; record++) {
                int day = record / RECORDS_A_DAY;
                int sinceLoss = record % RECORDS_A_DAY - firstLost;
                lines.add(new Line(day, day != damaged || sinceLoss < 0 || sinceLoss >= lost));
            }
            DayEvidence evidence = read(lines, RECORDS_A_DAY / (1 << random.nextInt(4)) * (random.nextBoolean() ? 1 : 16));

            assertThat(evidence.doubtAbout(damaged, RECORDS_A_DAY - lost).isPresent()
                            || !evidence.filesWithoutEvents().isEmpty())
                    .isTrue();
            for (int day = 0; day < DAYS; day++) {
                if (Math.abs(day - damaged) > 1) {
                    assertThat(evidence.doubtAbout(day, RECORDS_A_DAY)).isEmpty();
                }
            }
        }
    }

    @Test
    void aFewInvalidRecordsAreNoDoubtInAnyOrder() {
        List<Line> lines = new ArrayList<>();
        for (int record = 0; record < DAYS * RECORDS_A_DAY; record++) {
            lines.add(new Line(record % DAYS, record % 101 != 0));
        }
        Collections.shuffle(lines, new Random(1));
        List<Line> sorted = lines.stream().sorted(Comparator.comparingInt(Line::day)).toList();
        for (DayEvidence evidence : List.of(read(lines, 1000), read(sorted, 1000))) {
            for (int day = 0; day < DAYS; day++) {
                assertThat(evidence.doubtAbout(day, RECORDS_A_DAY)).isEmpty();
            }
            assertThat(evidence.filesWithoutEvents()).isEmpty();
            assertThat(evidence.doubtAbout(DAYS, 0)).contains("has no valid event");
        }
    }

    private static DayEvidence read(List<Line> lines, int linesPerFile) {
        DayEvidence evidence = new DayEvidence();
        for (int index = 0; index < lines.size(); index++) {
            Line line = lines.get(index);
            long millis = line.isValid() ? Minutes.startMillis(Minutes.firstOf(line.day())) : 0;
            evidence.note("part-" + index / linesPerFile, line.isValid(), millis);
        }
        evidence.endFile();
        return evidence;
    }
}
