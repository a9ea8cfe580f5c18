package hushcount.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.EventRules.TextFault;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventRulesTest {
    private static final int[] EDGES = {
        0, 0x41, 0x7f, 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbf, 0xc0, 0xc1, 0xc2, 0xdf, 0xe0, 0xe1, 0xec, 0xed, 0xee, 0xef,
        0xf0, 0xf1, 0xf3, 0xf4, 0xf5, 0xff
    };

    @Test
    void acceptsExactlyWhatTheJdkDecodesWithoutLoss() {
        SplittableRandom random = new SplittableRandom(1);
        int size = EDGES.length;
        for (int combination = 0; combination < size * size * size * size; combination++) {
            byte[] text = new byte[4 + random.nextInt(16)];
            Arrays.fill(text, (byte) 'a');
            int start = random.nextInt(text.length - 3);
            for (int i = 0, rest = combination; i < 4; i++, rest /= size) {
                text[start + i] = (byte) EDGES[rest % size];
            }
            boolean lossless = Arrays.equals(text, new String(text, UTF_8).getBytes(UTF_8));

            assertThat(EventRules.isWellFormed(text, 0, text.length) == lossless)
                    .isTrue();
        }
    }

    @Test
    void looksOnlyInsideTheRange() {
        byte[] text = "é-plain text-é".getBytes(UTF_8);

        assertThat(EventRules.checkText(text, 2, 12)).isNull();
        assertThat(EventRules.checkText(text, 2, 13)).isEqualTo(TextFault.ILL_FORMED);
    }

    @Test
    void limitsLengthInBytes() {
        byte[] text = new byte[1025];

        assertThat(EventRules.checkText(text, 0, 0)).isEqualTo(TextFault.EMPTY);
        assertThat(EventRules.checkText(text, 0, 1024)).isNull();
        assertThat(EventRules.checkText(text, 0, 1025)).isEqualTo(TextFault.TOO_LONG);
    }

    @Test
    void namesTheUnitOfAnAbsurdTime() {
        long millis = Instant.parse("2026-03-06T05:00:00Z").toEpochMilli();

        assertThat(EventRules.checkTime(millis)).isNull();
        assertThat(EventRules.checkTime(millis / 1000)).contains("in seconds");
        assertThat(EventRules.checkTime(millis * 1000)).contains("microseconds");
    }
}
