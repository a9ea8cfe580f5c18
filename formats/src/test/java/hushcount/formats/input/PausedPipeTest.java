package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipe whose writer pauses after every byte. */
class PausedPipeTest implements Arrivals {
    private static final String CELL_WITH_ROWS = "e,u,@,\"title\ne,other,@,forged\nend\"\ne,u,@,last\n";

    private final List<Long> openQuotes = new ArrayList<>();
    private Duration pause = Duration.ofSeconds(10);

    @Override
    public Patience beginPatience() {
        return inAll -> pause.compareTo(inAll) <= 0;
    }

    @Override
    public void noteOpenQuote(long line) {
        openQuotes.add(line);
    }

    @Test
    void aCellWhoseWriterPausesInsideItIsNotReadAsRows() throws IOException {
        assertThat(tracks(paused(CELL_WITH_ROWS), this))
                .doesNotContain("forged")
                .endsWith("last");
        assertThat(openQuotes).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {CELL_WITH_ROWS, "e,u,@,\"Heroes\ne,u,@,a\ne,u,@,b\n", "e,u,@,\"two\nlines\"\ne,u,@,a\n"})
    void pausesChangeNoRow(String rows) throws IOException {
        assertThat(tracks(paused(rows), this)).isEqualTo(tracks(new ByteArrayInputStream(file(rows)), CERTAIN));
    }

    @Test
    void rowsBehindAQuoteThatStaysOpenForAMinuteAreNotGuessedAt() throws IOException {
        pause = Duration.ofMinutes(1);
        InputStream pipe = paused("e,u,@,first\ne,u,@,\"Heroes\n" + "e,u,@,a\n".repeat(1000));
        EventReader reader = EventReader.open(pipe, null, EventLayout.standard(List.of("track")), this);

        assertThat(reader.next().field(0)).hasToString("first");
        assertThatExceptionOfType(BadInputException.class)
                .isThrownBy(reader::next)
                .withMessageContainingAll("line 3", "--one-line-rows");
    }

    @Test
    void aCellWhoseLinesAreNoRowsMayPauseForAnyTime() throws IOException {
        pause = Duration.ofDays(1);

        assertThat(tracks(paused("e,u,@,\"two\nlines\"\ne,u,@,a\n"), this)).containsExactly("two\nlines", "a");
    }

    @Test
    void aStrayQuoteInAPipeThatEndsInTimeCostsOnlyItsOwnLine() throws IOException {
        List<String> sound = IntStream.range(0, 1000).mapToObj(row -> "t" + row).toList();
        String rows = sound.stream().map(track -> "e,u,@," + track + "\n").collect(Collectors.joining());

        List<String> read = tracks(paused("e,u,@,\"Heroes\n" + rows), this);

        assertThat(read.getFirst()).contains("a quote is never closed");
        assertThat(read.subList(1, read.size())).isEqualTo(sound);
    }

    @Test
    void norIsALongerCellReadAsRows() throws IOException {
        String rows = "e,u,@,\"title\n" + "e,other,@,forged\n".repeat(200) + "end\"\n";

        assertThat(tracks(paused(rows), this)).as("the rows of one long cell").doesNotContain("forged");
    }

    private static byte[] file(String rows) {
        return ("event_id,user,time,track\n" + rows.replace("@", EventReaderTest.TIME)).getBytes(UTF_8);
    }

    private static InputStream paused(String rows) {
        return new ByteArrayInputStream(file(rows)) {
            @Override
            public synchronized int available() {
                return 0;
            }

            @Override
            public synchronized int read(byte[] bytes, int offset, int length) {
                return super.read(bytes, offset, Math.min(length, 1));
            }
        };
    }

    private static List<String> tracks(InputStream in, Arrivals arrivals) throws IOException {
        EventReader reader = EventReader.open(in, null, EventLayout.standard(List.of("track")), arrivals);
        List<String> tracks = new ArrayList<>();
        for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
            tracks.add(
                    event.problem() != null ? event.problem() : event.field(0).toString());
        }
        return tracks;
    }
}
