package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.output.RowFormat;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Scope;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Stop;
import hushcount.server.read.row.Table;
import hushcount.server.store.LruCache;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request for a top or for risers. Every open dashboard asks the same few, so a node keeps small answers as they were written, and gives them to
 * later readers of the same scope and catalogue.
 */
public final class Ranking {
    private static final int MOST_KEPT_BYTES = 256 << 10;

    /** The objects of a name, beside its texts. */
    private static final int NAME_BYTES = 1024;

    /** A new release's common questions come all at once, and only the first reader of each works it out. */
    private static final Duration FOR_FIRST_READER = Duration.ofSeconds(5);

    public record Question(Selection selection, @Nullable List<String> groupBy, int n, RowFormat format) {
        private long characters() {
            return Stream.of(
                            selection.fields(),
                            selection.filters().keySet(),
                            selection.filters().values(),
                            List.of(selection.search()))
                    .flatMap(Collection::stream)
                    .mapToLong(String::length)
                    .sum();
        }
    }

    /** Where an answer goes. */
    public interface Destination {
        OutputStream open(Counted counted);
    }

    /** All that an answer's bytes depend on. */
    record Name(Stop.Id stop, Question question, String catalogue, Scope scope) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Answer(Counted counted, byte[] bytes) {}

    private final Environment env;
    private final Listings listings;
    private final LruCache<Name, CompletableFuture<Answer>> kept;
    private final Stop stop;
    private final Question question;
    private final Name name;

    Ranking(
            Environment env,
            Listings listings,
            Catalogue seen,
            LruCache<Name, CompletableFuture<Answer>> kept,
            Stop stop,
            Question question) {
        this.env = env;
        this.listings = listings;
        this.kept = kept;
        this.stop = stop;
        this.question = question;
        name = new Name(stop.id(), question, seen.id(), seen.scope());
    }

    public void write(Destination destination) throws IOException, InterruptedException {
        CompletableFuture<Answer> own = new CompletableFuture<>();
        long nameBytes = NAME_BYTES + (long) Character.BYTES * question.characters();
        Optional<CompletableFuture<Answer>> earlier = kept.putIfAbsent(name, own, nameBytes);
        Optional<Answer> known = earlier.isEmpty() ? Optional.empty() : await(earlier.get());
        if (known.isPresent()) {
            destination.open(known.get().counted).write(known.get().bytes);
            return;
        }
        try {
            Table table = workOut();
            Copying out = new Copying(destination.open(table.counted()));
            table.writeTo(out, question.format);
            if (out.written <= MOST_KEPT_BYTES) {
                own.complete(new Answer(table.counted(), out.copy.toByteArray()));
                kept.put(name, own, nameBytes + out.written);
            }
        } finally {
            if (own.cancel(false) && earlier.isEmpty()) {
                kept.remove(name);
            }
        }
    }

    /** Empty if the first reader was refused, is slow, or got an answer that is too large to keep. */
    private Optional<Answer> await(CompletableFuture<Answer> first) throws InterruptedException {
        try {
            return Optional.of(env.await(first, FOR_FIRST_READER));
        } catch (CancellationException | ExecutionException | TimeoutException none) {
            return Optional.empty();
        }
    }

    private Table workOut() {
        Period period = stop.period();
        List<String> groupBy = question.groupBy;
        if (groupBy != null) {
            return listings.topGroups(stop.release(), period, question.selection, groupBy, question.n);
        }
        return period == null
                ? listings.top(stop.release(), question.selection, question.n)
                : listings.risers(stop.release(), period, question.selection, question.n);
    }

    /** Passes an answer on, and copies it for as long as it is small. */
    private static final class Copying extends OutputStream {
        private final OutputStream out;
        private final ByteArrayOutputStream copy = new ByteArrayOutputStream();
        private long written;

        Copying(OutputStream out) {
            this.out = out;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            written += length;
            if (written <= MOST_KEPT_BYTES) {
                copy.write(bytes, offset, length);
            }
        }
    }
}
