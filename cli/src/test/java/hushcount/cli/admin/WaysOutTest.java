package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.Status;
import hushcount.server.admin.Trouble;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WaysOutTest {
    @ParameterizedTest
    @EnumSource(names = {"EMPTIED", "UNBEGUN", "BEGUN_BEFORE", "COPIED", "DAY_SPOILED", "ROLLED_BACK"})
    void noHaltEndsBeforeTheSettingsAndTheCatalogueAreBack(Trouble.Kind halt) {
        WaysOut ways = new WaysOut(new AdminCommand(), new AuthorityKey(), new HistoryChoice(), null);
        Status status =
                new Status("test", "n1", null, null, 0, null, null, List.of(), 0, 0, null, List.of(), null, null);
        assertThat(ways.from(Trouble.of(halt), status, new BackupFolder(Path.of("backups")))
                        .getFirst()
                        .command())
                .isEqualTo("restore backups --settings-only");
    }

    @Test
    void theStoresFirstAnswerAfterAnOrderIsWaitedFor() {
        assertThat(RecoverCommand.isUnderWay(
                        Trouble.of(Trouble.Kind.BEGUN_BEFORE), Trouble.of(Trouble.Kind.AWAITS_STORE)))
                .isTrue();
    }
}
