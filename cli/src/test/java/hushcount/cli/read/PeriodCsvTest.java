package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeriodCsvTest {
    @Test
    void thePeriodsFigureComesFirstAndOtherCellsStayAsTheyWere() {
        String csv = """
                track,quality,count,change,change_low,change_high,change_estimate,change_estimate_low,change_estimate_high,change_saturated
                "'=a,""b""
                c",hifi,360,2000,1900,2100,2999,2800,3200,false
                7,true,360,2000,1900,2100,,,,true
                x,lofi,,,,,,,,
                """;

        assertThat(PeriodCsv.withFigures(csv, false)).isEqualTo("""
                track,quality,figure,figure_low,figure_high,period_quality,count,change,change_low,change_high,change_estimate,change_estimate_low,change_estimate_high,change_saturated
                "'=a,""b""
                c",hifi,2999,2800,3200,good,360,2000,1900,2100,2999,2800,3200,false
                7,true,2000,1900,,at least,360,2000,1900,2100,,,,true
                x,lofi,,,,unknown,,,,,,,,
                """);
    }
}
