package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    @Test
    void theLayoutIsFixed() {
        assertThat(KeyCodec.encode(1, List.of("é", "US"))).asHexString().isEqualTo("0102C3A9025553");
        assertThat(KeyCodec.encode(0, List.of("x".repeat(300)))).asHexString().startsWith("00AC0278");
    }

    @Test
    void differentKeysNeverShareBytes() {
        List<String> texts = List.of(
                "a",
                "b",
                "ab",
                "a\u0001b",
                "\u0001",
                "?",
                "é",
                "e\u0301",
                "🎵",
                "x".repeat(127),
                "x".repeat(128),
                "x".repeat(1024));
        Set<String> seen = new HashSet<>();
        for (String first : texts) {
            for (String second : texts) {
                byte[] key = KeyCodec.encode(0, List.of(first, second));
                assertThat(KeyCodec.decode(key)).containsExactly(first, second);
                assertThat(KeyCodec.fieldOffset(key, 0, 1)).isEqualTo(KeyCodec.encode(0, List.of(first)).length);
                assertThat(KeyCodec.fieldOffset(key, 0, 2)).isEqualTo(key.length);
                assertThat(seen.add(HexFormat.of().formatHex(key))).isTrue();
            }
        }
    }

    @Test
    void refusesEmptyOverlongAndIllFormedText() {
        for (String text : List.of("", "é".repeat(513), "a\uD83C", "\uDFB5a")) {
            assertThatThrownBy(() -> KeyCodec.encode(0, List.of(text))).isInstanceOf(IllegalArgumentException.class);
        }
        assertThatThrownBy(() -> KeyCodec.decode(new byte[] {0, 5, 'a'})).hasMessageContaining("damaged");
    }
}
