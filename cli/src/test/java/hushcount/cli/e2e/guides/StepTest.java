package hushcount.cli.e2e.guides;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StepTest {
    private static final String HEADER = "region  total  95% interval  quality\n";
    private static final Step TABLE = new Step("hushcount get", HEADER + "US  1,200  1,100 to 1,300  good\n...\n");

    @Test
    void aPageGivesItsCommandsWithTheirOutputExceptTheExcusedOnes() {
        assertThat(Step.allOf("""
                ```console
                $ quiet
                $ long \\
                    --option
                output
                ```
                <!-- Too slow. -->
                ```console
                $ slow
                ```
                """))
                .containsExactly(new Step("quiet", ""), new Step("long \\\n    --option", "output\n"));
    }

    @Test
    void whatNoiseCanChangeIsNoDifference() {
        assertThat(TABLE.missingFrom(HEADER + "US  -7  0 or more  at least\n")).isEmpty();
        assertThat(TABLE.missingFrom(HEADER + "DE\nUS      unknown\n")).isEmpty();
    }

    @Test
    void anotherClusterIdIsNoDifference() {
        Step group = new Step("hushcount send", "group hushcount-9d3d85647f9a784b.");
        assertThat(group.missingFrom("group hushcount-c550c795dd137511.")).isEmpty();
        assertThat(group.missingFrom("group hushcount-0550179511137511.")).isEmpty();
    }

    @Test
    void anotherColumnOrAMissingRowIsADifference() {
        assertThat(TABLE.missingFrom(TABLE.shown().replace("total", "count"))).containsExactly(HEADER.strip());
        assertThat(TABLE.missingFrom(TABLE.shown().replace("US", "DE"))).hasSize(1);
    }
}
