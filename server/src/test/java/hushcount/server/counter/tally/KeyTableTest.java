package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.config.Genesis.HashKey;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyIndex;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyTableTest {
    @Test
    void keysWhoseHashesShareASlotsBitsStayApartAsTheTableGrows() {
        KeyHasher hasher = new KeyHasher(new HashKey(5, 6));
        Set<Integer> bits = new HashSet<>();
        int keys = 300_000;
        try (KeyTable table = new KeyTable(hasher, 0, 0)) {
            for (int round = 0; round < 2; round++) {
                for (int number = 0; number < keys; number++) {
                    byte[] key = Reference.key(number);
                    long hash = hasher.hash(key);
                    bits.add((int) hash);
                    assertThat(table.intern(key, 0, key.length, hash)).isEqualTo(number);
                }
            }
            assertThat(bits.size()).isLessThan(keys);
            byte[] absent = Reference.key(keys);
            assertThat(table.ordinalOf(absent, hasher.hash(absent))).isEqualTo(KeyIndex.ABSENT);
            assertThat(table.key(keys - 1)).isEqualTo(Reference.key(keys - 1));
        }
    }
}
