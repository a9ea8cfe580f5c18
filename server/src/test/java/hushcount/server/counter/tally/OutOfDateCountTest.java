package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.privacy.Parameters;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Pages;
import hushcount.server.identity.Genesis.HashKey;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A key has spilled with a count that lists it. Its page comes back as it was earlier, in a minute without its rows. */
class OutOfDateCountTest {
    private static final Plan PLAN = Plan.of(new Reference(20_500, Parameters.DEFAULT).plan);
    private static final KeyHasher HASHER = new KeyHasher(new HashKey(3, 4));
    private static final byte[] KEY = Reference.key(1);
    private static final KeyId ID = HASHER.id(KEY);
    private static final Salts SALTS = Salts.of(0, new long[1]);
    private static final Candidates.Visitor UNSEEN = (_, _) -> {};

    private KeyTable table;
    private ChangedCounts counts;
    private Candidates candidates;
    private int ordinal;

    @BeforeEach
    void spill(@TempDir Path root) {
        Pages.Lease pages = new Pages(root, 64 << 20).lease();
        table = new KeyTable(pages, 0);
        SplittableRandom random = new SplittableRandom(1);
        while (!table.mayBePagedOut()) {
            table.intern(random.nextInt(), random.nextLong());
        }
        ordinal = table.intern(ID.tag(), ID.fingerprint());
        counts = new ChangedCounts(table);
        counts.add(ordinal, ID.tag(), ID.fingerprint(), 1_000_000);
        counts.clear();
        candidates = new Candidates(PLAN, SALTS, HASHER, table.entries(), pages, 0);
        candidates.add(ordinal, KEY, 0, KEY.length, true);
    }

    @AfterEach
    void free() {
        table.close();
    }

    @Test
    void theSoundCountIsListed() {
        BitSet listed = new BitSet();
        candidates.setNewBars();
        candidates.select(0, counts.bits(), new RowBatch(), (found, _) -> listed.set(found), UNSEEN);
        assertThat(listed.stream()).containsExactly(ordinal);
    }

    @Test
    void noBarIsHeldAgainstIt() {
        putOldCountBack();
        assertThatThrownBy(candidates::setNewBars).isInstanceOf(DamageException.class);
    }

    @Test
    void noCandidateFailsItsTestByIt() {
        candidates.setNewBars();
        putOldCountBack();
        assertThatThrownBy(() -> candidates.select(0, counts.bits(), new RowBatch(), UNSEEN, UNSEEN))
                .isInstanceOf(DamageException.class);
    }

    @Test
    void noKnownKeyFailsItsTestByIt() {
        KnownKeyTests known = new KnownKeyTests(PLAN, HASHER, table, List.of(new KnownKey(KEY, 5)));
        known.prepare(31, SALTS, new BitSet());
        putOldCountBack();
        assertThatThrownBy(() -> known.select(UNSEEN)).isInstanceOf(DamageException.class);
    }

    private void putOldCountBack() {
        table.entries().setCount(table.entries().at(ordinal), ID.tag(), ID.fingerprint(), 1);
    }
}
