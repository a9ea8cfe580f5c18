package hushcount.server.view;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Parameters;
import hushcount.server.view.Schedule.Spending;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpentBudgetTest {
    @Test
    void aDayWithoutARecordCostsAsMuchAsItsDearerNeighbour() {
        assertThat(budget(days(1, 1, 1), days(3, 3, 3), days(5, 5, 2)).charges(1, 5))
                .map(Parameters::epsilon)
                .containsExactly(1.0, 3.0, 3.0, 3.0, 2.0);
    }

    @Test
    void twoAccountsOfADayCountItOnceAndADayPublishedTwiceStaysSo() {
        SpentBudget one = budget(days(1, 2, 1), days(3, 3, 2));
        SpentBudget other = budget(days(2, 3, 1.5), days(3, 3, 1));
        SpentBudget joined = one.union(other);
        assertThat(joined.charges(1, 3)).map(Parameters::epsilon).containsExactly(1.0, 1.5, 2.0, 1.0);
        assertThat(joined.union(one).union(other)).isEqualTo(joined);
        assertThat(SpentBudget.of(joined.entries())).isEqualTo(joined);
    }

    @Test
    void equalDaysInARowAreOneEntry() {
        assertThat(budget(days(1, 1, 1), days(2, 4, 1), days(6, 6, 1)).entries())
                .containsExactly(days(1, 4, 1), days(6, 6, 1));
    }

    private static SpentBudget budget(Spending... entries) {
        return SpentBudget.of(List.of(entries));
    }

    private static Spending days(int first, int last, double epsilon) {
        return new Spending(first, last, Parameters.DEFAULT.withEpsilon(epsilon));
    }
}
