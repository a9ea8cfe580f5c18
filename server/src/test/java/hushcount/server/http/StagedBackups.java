package hushcount.server.http;

import hushcount.server.admin.DayBackups;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/** Has one day, whose files hold their names. */
final class StagedBackups implements DayBackups {
    @Override
    public Contents contents() {
        LocalDate day = LocalDate.of(2026, 3, 5);
        return new Contents(
                "staged",
                1,
                List.of(day),
                Map.of(day, 1),
                Map.of(day, "staged"),
                Map.of(),
                Map.of(),
                "2026-03-05T0000.controller",
                null,
                null);
    }

    @Override
    public void export(String file, OutputStream out) throws IOException {
        out.write(file.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public Object restore(Upload upload, InputStream in, Heap heap) throws IOException {
        in.transferTo(OutputStream.nullOutputStream());
        return Map.of("restored", upload.file());
    }
}
