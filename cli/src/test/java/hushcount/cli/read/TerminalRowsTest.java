package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class TerminalRowsTest {
    private static TerminalRows of(String members) {
        return new TerminalRows(List.of(Json.MAPPER.readTree("""
                {"estimate": 9000, "estimate_low": 8000, "estimate_high": 9900, "refused_percent": 20, "saturated": false%s}
                """.formatted(members))));
    }

    @Test
    void anEstimateStandsBesideItsRange() {
        assertThat(of("").table().toString()).containsSubsequence("estimate_range", "9,000", "8,000 to 9,900", "20");
        assertThat(of("").notes()).hasSize(1);
    }

    @Test
    void aMoverWithoutFiguresSaysWhy() {
        TerminalRows rows = new TerminalRows(List.of(Json.MAPPER.readTree("""
                {"movement": null, "moved": null, "saturated": true}""")));
        assertThat(rows.table().toString()).containsSubsequence("moved", "saturated");
        assertThat(rows.notes()).anyMatch(note -> note.startsWith("A saturated estimate"));
    }

    @Test
    void marksTakeRoomOnlyWhereARowHasOne() {
        String marks = ", \"moved\": null, \"delayed\": %s, \"delayed_as_of\": \"then\", \"unconfirmed\": %<s";
        assertThat(of(marks.formatted(false)).table().toString()).doesNotContain("delayed", "unconfirmed");
        TerminalRows marked = of(marks.formatted(true));
        assertThat(marked.table().toString()).containsSubsequence("delayed_as_of", "unconfirmed", "delayed", "then");
        assertThat(String.join(" ", marked.notes().toList())).contains("arrived late", "noise alone");
    }

    @Test
    void aSaturatedOrPartialChangeSaysSo() {
        TerminalRows rows = of("""
                , "change": 5, "change_estimate": 700, "change_estimate_low": -90, "change_estimate_high": null,
                "change_refused_percent": 99, "change_saturated": true, "change_since": "then", "missing_minutes": 40""");
        assertThat(rows.table().toString()).containsSubsequence("700", "-90 or more: saturated", "99", "then", "40");
        assertThat(String.join(" ", rows.notes().toList())).contains("saturated", "only part of its period");
    }
}
