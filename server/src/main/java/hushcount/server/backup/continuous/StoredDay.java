package hushcount.server.backup.continuous;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import hushcount.server.bucket.Bucket;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.counter.file.DamageException;
import hushcount.server.identity.Token;
import hushcount.server.store.AuthenticatedStream;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One day's counts in the store. They are encrypted under the day's secret, so that nodes can read an offloaded day for as long as
 * the cluster has its plan, and each object is bound to its name.
 */
final class StoredDay {
    private static final int HISTORY_DIGITS = 12;

    /** @param files by shard. One that was given up has none. */
    record Index(int version, Map<Integer, StoredFile> files) {
        static final int VERSION = 1;
    }

    /** Proof that the store holds every counter shard of the day up to a checkpoint. Only this class gives one out. */
    static final class Receipt {
        private final Day day;
        private final Checkpoint checkpoint;

        private Receipt(Day day, Checkpoint checkpoint) {
            this.day = day;
            this.checkpoint = checkpoint;
        }

        Day day() {
            return day;
        }

        Checkpoint checkpoint() {
            return checkpoint;
        }
    }

    private final Bucket bucket;
    private final Day day;
    private final String history;
    private final AuthenticatedStream cipher;

    StoredDay(Bucket bucket, Day day) {
        this.bucket = bucket;
        this.day = day;
        history = historyOf(day);
        cipher = new AuthenticatedStream(("object store " + day.plan().secret().hex()).getBytes(UTF_8));
    }

    static String nameOf(Day day) {
        return Checkpoint.dayName(day.number(), historyOf(day));
    }

    private static String historyOf(Day day) {
        return Token.hash("history " + day.plan().secret().hex()).substring(0, HISTORY_DIGITS);
    }

    static String folderOf(String dayName) {
        return "counts/" + dayName + "/";
    }

    Checkpoint checkpointAt(Publication release) {
        return new Checkpoint(release.minute(), history, day.closed());
    }

    /** Of a closed day. */
    Checkpoint lastCheckpoint() {
        return checkpointAt(Objects.requireNonNull(day.closing()));
    }

    NavigableSet<Checkpoint> checkpoints() throws IOException {
        return Checkpoint.listIn(bucket, name());
    }

    void write(Checkpoint checkpoint, Map<Integer, StoredFile> files) throws IOException {
        put(checkpoint.indexName(), Json.write(new Index(Index.VERSION, files)));
    }

    /** The store has just checked the new pieces' bytes, and listed the older ones. Reading a log back each minute would cost too much. */
    Receipt writeOpen(Checkpoint checkpoint, Map<Integer, StoredFile> justUploaded) throws IOException {
        write(checkpoint, justUploaded);
        return new Receipt(day, checkpoint);
    }

    private Map<Integer, StoredFile> filesOf(Checkpoint checkpoint) throws IOException {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        get(checkpoint.indexName(), json);
        return Json.read(json.toByteArray(), Index.class).files();
    }

    void upload(List<StoredFile.Piece> pieces, MemorySegment file) throws IOException {
        for (StoredFile.Piece piece : pieces) {
            put(nameOf(piece), file.asSlice(piece.offset(), piece.bytes()).toArray(ValueLayout.JAVA_BYTE));
        }
    }

    /** Somebody may have deleted objects since. */
    boolean stillHas(StoredFile file) throws IOException {
        return isListed(file, bucket.list(folderOf(name()) + file.prefix()));
    }

    void delete(StoredFile.Piece piece) throws IOException {
        bucket.delete(nameOf(piece));
    }

    /**
     * Whether a restore from this folder would reach that minute of the day: a checkpoint of it or of a later one has its plan, its index
     * and every piece. A plan alone proves nothing, since a copy of a folder gets its objects in the order of their names.
     */
    boolean reaches(int minute) throws IOException {
        for (Checkpoint checkpoint : checkpoints().reversed()) {
            if (checkpoint.minute() >= minute
                    && shardsLackedBy(checkpoint, Set.of()).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Those that were not given up, and whose file has a piece that is not listed or is known to be damaged. */
    List<Integer> shardsLackedBy(Checkpoint checkpoint, Set<StoredFile> damaged) throws IOException {
        Map<Integer, StoredFile> files = soundFilesOf(checkpoint);
        Map<String, Long> sizes = bucket.list(folderOf(name()) + (checkpoint.closed() ? StoredFile.ARCHIVES : ""));
        return IntStream.range(0, day.counterShards())
                .filter(shard -> !day.givenUpShards().contains(shard))
                .filter(shard -> {
                    StoredFile file = files.get(shard);
                    return file == null || damaged.contains(file) || !isListed(file, sizes);
                })
                .boxed()
                .toList();
    }

    /** Reads every byte of every shard. Throws unless all are sound, once it has passed on each file that is not. */
    Receipt readBack(Checkpoint checkpoint, Consumer<StoredFile> damaged) throws IOException {
        int sound = 0;
        for (StoredFile file : filesOf(checkpoint).values()) {
            if (readsBack(file)) {
                sound++;
            } else {
                damaged.accept(file);
            }
        }
        if (sound < day.counterShards()) {
            throw new IOException(
                    "the store's copy of " + (day.counterShards() - sound) + " counter shards is damaged");
        }
        return new Receipt(day, checkpoint);
    }

    private boolean readsBack(StoredFile file) throws IOException {
        try {
            copy(file, OutputStream.nullOutputStream());
            return true;
        } catch (DamageException e) {
            return false;
        }
    }

    private boolean isListed(StoredFile file, Map<String, Long> sizes) {
        return file.pieces().stream()
                .allMatch(piece ->
                        sizes.getOrDefault(nameOf(piece), 0L) == AuthenticatedStream.sealedBytes(piece.bytes()));
    }

    /** None if the index is missing or damaged. */
    Map<Integer, StoredFile> soundFilesOf(Checkpoint checkpoint) throws IOException {
        try {
            return bucket.has(checkpoint.indexName()) ? filesOf(checkpoint) : Map.of();
        } catch (AuthenticatedStream.BrokenSealException damaged) {
            return Map.of();
        }
    }

    /** Whether a checkpoint has a sound file of the shard that reaches the day's last release. */
    boolean holds(int shard) throws IOException {
        for (StoredFile file : indexedFilesOf(shard)) {
            if (readsBack(file)) {
                return true;
            }
        }
        return false;
    }

    /** Every file of the shard that may reach the day's last release, the likeliest first. */
    List<RemoteDays.RemoteFile> find(int shard) throws IOException {
        List<StoredFile> indexed = indexedFilesOf(shard);
        Map<String, Long> sizes = bucket.list(folderOf(name()) + StoredFile.ARCHIVES + shard + ".");
        Stream<StoredFile> others = StoredFile.archivesAmong(shard, sizes.keySet()).stream()
                .filter(file -> isListed(file, sizes)
                        && indexed.stream().noneMatch(known -> known.id().equals(file.id())));
        return Stream.concat(indexed.stream(), others)
                .map(file -> new RemoteDays.RemoteFile(file.bytes(), file.archive(), out -> copy(file, out)))
                .toList();
    }

    /** From the checkpoint of the last release, whose plan nodes do not need, and from any other that holds that release too. */
    private List<StoredFile> indexedFilesOf(int shard) throws IOException {
        Checkpoint exact = lastCheckpoint();
        Set<Checkpoint> reaching = new LinkedHashSet<>(List.of(exact));
        checkpoints().reversed().stream()
                .filter(other -> other.minute() >= exact.minute())
                .forEach(reaching::add);
        List<StoredFile> files = new ArrayList<>();
        for (Checkpoint checkpoint : reaching) {
            StoredFile file = soundFilesOf(checkpoint).get(shard);
            if (file != null && stillHas(file)) {
                files.add(file);
            }
        }
        return files;
    }

    private void copy(StoredFile file, OutputStream out) throws IOException {
        for (StoredFile.Piece piece : file.pieces()) {
            try {
                get(nameOf(piece), out);
            } catch (AuthenticatedStream.BrokenSealException e) {
                throw new DamageException("the store's object " + nameOf(piece) + " is damaged");
            }
        }
    }

    private String name() {
        return Checkpoint.dayName(day.number(), history);
    }

    private String nameOf(StoredFile.Piece piece) {
        return folderOf(name()) + piece.name();
    }

    private void put(String name, byte[] plain) throws IOException {
        ByteArrayOutputStream sealed = new ByteArrayOutputStream((int) AuthenticatedStream.sealedBytes(plain.length));
        cipher.seal(name, new ByteArrayInputStream(plain), sealed);
        bucket.put(name, sealed.toByteArray());
    }

    private void get(String name, OutputStream plain) throws IOException {
        try (InputStream sealed = bucket.get(name)) {
            cipher.open(name, sealed, plain);
        }
    }
}
