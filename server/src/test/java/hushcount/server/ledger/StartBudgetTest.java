package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.StartBudget.Lead;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartBudgetTest {
    private static final long MIB = 1 << 20;
    private static final List<Lead> TWO = List.of(new Lead(1, 512 * MIB, 20 * MIB), new Lead(2, 512 * MIB, 30 * MIB));

    @Test
    void theLeadsOfANodeShareWhatItsProcessorsReplay() {
        assertThat(new StartBudget(1, TWO).tailShare()).isEqualTo(0.25);
        assertThat(new StartBudget(1, TWO).dueForSnapshot()).contains(2);

        assertThat(new StartBudget(8, TWO).tailShare()).isEqualTo(2);
        assertThat(new StartBudget(8, TWO).dueForSnapshot()).isEmpty();
    }

    @Test
    void aNodeThatLeadsNothingShortensNothing() {
        assertThat(new StartBudget(1, List.of()).tailShare()).isInfinite();
        assertThat(new StartBudget(1, List.of()).dueForSnapshot()).isEmpty();
    }
}
