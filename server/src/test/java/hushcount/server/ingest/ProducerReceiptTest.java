package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.ledger.LedgerPlaces.Place;
import hushcount.server.ledger.protocol.Position;
import hushcount.server.settings.Settings;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProducerReceiptTest {
    private final Genesis genesis = newCluster();
    private final SecureRandom random = new SecureRandom();

    @Test
    void onlyTheVeryBytesThatThisClusterSealedOpen() {
        byte[] sealed = after(7).seal(genesis, random);
        assertThat(ProducerReceipt.open(sealed, genesis)).contains(after(7));
        assertThat(ProducerReceipt.open(sealed, newCluster())).isEmpty();
        for (int at = 0; at < sealed.length; at++) {
            byte[] changed = sealed.clone();
            changed[at] ^= 1;
            assertThat(ProducerReceipt.open(changed, genesis)).isEmpty();
            assertThat(ProducerReceipt.open(Arrays.copyOf(sealed, at), genesis)).isEmpty();
        }
    }

    @Test
    void twoReceiptsDoNotShowWhetherOthersHaveSentBetweenThem() {
        assertThat(after(7).seal(genesis, random))
                .isNotEqualTo(after(7).seal(genesis, random))
                .hasSameSizeAs(after(7L << 40).seal(genesis, random));
    }

    private static ProducerReceipt after(long entries) {
        return new ProducerReceipt("run", entries, 29, 0, List.of(new Place(1, 0, new Position(1L << 32, entries))));
    }

    private static Genesis newCluster() {
        return Genesis.create(List.of(new NodeAddress("n1", "127.0.0.1", 7700, "")), Settings.DEFAULT, List.of(), 1L);
    }
}
