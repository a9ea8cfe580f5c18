package hushcount.server.http;

import hushcount.server.cluster.DayBackups;
import hushcount.server.read.Catalogue;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;

/** Has one day, whose files hold their names. */
final class StagedBackups implements DayBackups {
    @Override
    public Catalogue catalogue() {
        return new Catalogue("staged", 1, List.of(LocalDate.of(2026, 3, 5)));
    }

    @Override
    public void export(String file, OutputStream out) throws IOException {
        out.write(file.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void restore(String file, InputStream in, String operator) throws IOException {
        in.transferTo(OutputStream.nullOutputStream());
    }
}
