package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeclareDeadTest {
    @Test
    void itsFailureAllowsForAGroupOfTwoAndNamesTheLastResort() {
        assertThat(DeclareDead.remedy(true, List.of())).contains("both of two", "admin declare-lost");
        assertThat(DeclareDead.remedy(false, List.of())).contains("both of two", "admin declare-controller-lost");
    }
}
