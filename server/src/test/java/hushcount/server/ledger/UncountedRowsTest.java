package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.view.RowAllowance;
import org.junit.jupiter.api.Test;

class UncountedRowsTest {
    private static final RowAllowance ALLOWANCE = new RowAllowance(100);

    @Test
    void rowsThatALoadBringsBackUseUpNoAllowance() {
        var rows = new UncountedRows();
        rows.measure(ALLOWANCE, Role.LOADING, true, 0);
        rows.measure(ALLOWANCE, Role.LEADER, true, 5000);

        assertThat(rows.leaveRoom(ALLOWANCE, 1, 5099)).isTrue();
        assertThat(rows.leaveRoom(ALLOWANCE, 1, 5100)).isFalse();
    }
}
