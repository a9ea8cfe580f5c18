package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.ledger.files.History;
import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Effects;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspectsTest {
    private static final int DAY = 20_517;

    @Test
    void aWholeResendIsFoundByReadingEachFileAboutOnce(@TempDir Path root) throws IOException {
        var history = new History(1, 300, 4000);
        Effects all = history.between(0, history.size());
        int[] resent = all.stream().toArray();
        try (ShardFiles files = ShardFiles.empty(Environment.SYSTEM, root, HashRange.ALL, History.TINY)) {
            history.feed(files, DAY, 0, history.size());
            try (Reading reading = files.reading()) {
                var suspects = new Suspects(
                        () -> reading.slots(DAY).stream().map(SlotInfo::range).toList(), Limits.DEFAULT.idsInLookUp());
                for (int event = 0; event < resent.length; event++) {
                    int effect = resent[event];
                    suspects.add(event, all.listenerHash(effect), all.listenerTag(effect), all.id(effect));
                }
                long before = files.traffic().readBytes();
                for (IdQueries ids : suspects.lookUps()) {
                    reading.findIds(DAY, ids);
                }

                assertThat(files.traffic().readBytes() - before).isLessThan(3 * files.diskBytes());
                for (int event = 0; event < resent.length; event++) {
                    int effect = resent[event];
                    var alone = new IdQueries();
                    alone.add(all.listenerHash(effect), all.listenerTag(effect), all.id(effect));
                    reading.findIds(DAY, alone);
                    assertThat(suspects.markOf(event)).isEqualTo(alone.mark(0)).isNotEqualTo(Effects.NO_MARK);
                }
            }
        }
    }
}
