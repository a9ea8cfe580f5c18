package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static hushcount.cli.e2e.labels.LabelService.column;
import static hushcount.cli.e2e.labels.LabelService.fromCatalogue;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a label sees of a track that has left the catalogue. */
class WithdrawalIT {
    private static final String OWN = "track,label\nt1,Harbour\n";
    private static final String TOTAL = "/v1/counts?label=Harbour&minute=2026-03-06T12:04:00Z";

    @Test
    void aCorrectionOutlastsItsTrack(@TempDir Path work) throws IOException {
        try (LabelService service = new LabelService(work, BY_TRACK + fromCatalogue("label"))) {
            service.store(OWN + "t2,Harbour\n");
            Api harbour = service.scopedTo("label=Harbour");
            service.advanceTo("06T12:00");
            service.play(100, "t1", "t2");
            service.advanceTo("06T12:05");
            service.store(OWN + "t2,Rival\n");
            service.store(OWN);
            service.advanceTo("07T12:00");
            service.store(OWN + "t9,Other\n");

            assertThat(column("count", harbour.read(TOTAL)))
                    .as("the label's total after the withdrawal")
                    .containsExactly("100");
        }
    }
}
