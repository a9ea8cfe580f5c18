package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElseGet;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows get through a pipe that stays open, also where a file would be read ahead. */
class OpenPipeTest implements Destination {
    private static final String HEADER = "event_id,user,time,track";

    private final List<String> rows = new CopyOnWriteArrayList<>();

    @TempDir
    Path dir;

    private OutputStream pipe;
    private CompletableFuture<?> reading;

    @Override
    public void add(Row row) {
        rows.add(requireNonNullElseGet(row.problem(), () -> row.value(Row.FIRST_FIELD)));
    }

    @Override
    public CompletableFuture<Receipt> flush() {
        return Receipt.FINAL.atOnce();
    }

    private void open(LayoutOptions options) throws Exception {
        Path fifo = dir.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor())
                .isZero();
        RowRules rules = RowRules.fixed(options, List.of("track"), true);
        reading = CompletableFuture.runAsync(
                () -> new FileSource(fifo).sendTo(this, rules),
                task -> Thread.ofPlatform().daemon().start(task));
        pipe = Files.newOutputStream(fifo);
    }

    @AfterEach
    void close() throws IOException {
        pipe.close();
        reading.join();
    }

    @Test
    void aStrayQuoteCostsOnlyItsLineWhereRowsAreSaidToBeLines() throws Exception {
        LayoutOptions options = new LayoutOptions();
        options.oneLineRows = true;
        open(options);
        write(HEADER + "\ne,u,@,\"Heroes\ne,u,@,a\ne,u,@,b\n");
        awaitRows("a quote is never closed", "a", "b");

        write("e,u,@,c\n");
        awaitRows("a quote is never closed", "a", "b", "c");
    }

    @Test
    void aFewRowsThatEndWithASeparatorAreNotHeldBack() throws Exception {
        open(withSpareSeparator());
        write(HEADER + "\ne,u,@,a,\ne,u,@,b,\n");
        awaitRows("a", "b");
    }

    @Test
    void norAreTheyInGzip() throws Exception {
        open(withSpareSeparator());
        pipe = new GZIPOutputStream(pipe, /* syncFlush= */ true);
        write(HEADER + "\ne,u,@,a,\ne,u,@,b,\n");
        pipe.flush();
        awaitRows("a", "b");
    }

    @Test
    void linesMayEndWithACarriageReturnAlone() throws Exception {
        open(new LayoutOptions());
        write(HEADER + "\re,u,@,a\re,u,@,b\r");
        awaitRows("a", "b");
    }

    private static LayoutOptions withSpareSeparator() {
        LayoutOptions options = new LayoutOptions();
        options.csv.names.add("spare-separator");
        return options;
    }

    /** An @ stands for a time. */
    private void write(String text) throws IOException {
        pipe.write(text.replace("@", "2026-03-06T05:00:00Z").getBytes(UTF_8));
    }

    private void awaitRows(String... expected) {
        Eventually.await("the rows", () -> rows.size() >= expected.length);
        assertThat(rows).containsExactly(expected);
    }
}
