package hushcount.server.backup.continuous;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.bucket.Bucket;
import hushcount.server.counter.copy.RemoteDays;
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
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;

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

    private final Bucket bucket;
    private final Day day;
    private final String history;
    private final AuthenticatedStream cipher;

    StoredDay(Bucket bucket, Day day) {
        this.bucket = bucket;
        this.day = day;
        String secret = day.plan().secret().hex();
        history = Token.hash("history " + secret).substring(0, HISTORY_DIGITS);
        cipher = new AuthenticatedStream(("object store " + secret).getBytes(UTF_8));
    }

    static String folderOf(String dayName) {
        return "counts/" + dayName + "/";
    }

    Checkpoint checkpointAt(Publication release) {
        return new Checkpoint(release.minute(), history, day.closed());
    }

    NavigableSet<Checkpoint> checkpoints() throws IOException {
        return Checkpoint.listIn(bucket, name());
    }

    void write(Checkpoint checkpoint, Map<Integer, StoredFile> files) throws IOException {
        put(checkpoint.indexName(), Json.write(new Index(Index.VERSION, files)));
    }

    Map<Integer, StoredFile> filesOf(Checkpoint checkpoint) throws IOException {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        get(checkpoint.indexName(), json);
        return Json.read(json.toByteArray(), Index.class).files();
    }

    void upload(List<StoredFile.Piece> pieces, MemorySegment file) throws IOException {
        for (StoredFile.Piece piece : pieces) {
            put(nameOf(piece), file.asSlice(piece.offset(), piece.bytes()).toArray(ValueLayout.JAVA_BYTE));
        }
    }

    /** Somebody may have deleted objects since. A log is asked about with each release, so only its end is looked for. */
    boolean stillHas(StoredFile file) throws IOException {
        return file.archive()
                ? isListed(file, bucket.list(folderOf(name()) + StoredFile.ARCHIVES + file.shard() + "."))
                : bucket.has(nameOf(file.pieces().getLast()));
    }

    void delete(StoredFile.Piece piece) throws IOException {
        bucket.delete(nameOf(piece));
    }

    /** Whether the store lists every piece of every shard's archive. */
    boolean isWhole(Checkpoint closed) throws IOException {
        Map<Integer, StoredFile> files = soundFilesOf(closed);
        Map<String, Long> sizes = bucket.list(folderOf(name()) + StoredFile.ARCHIVES);
        return files.size() == day.counterShards() && files.values().stream().allMatch(file -> isListed(file, sizes));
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

    /** From the checkpoint of the day's last release, or else from a later one, which holds that release too. */
    RemoteDays.RemoteFile find(int shard) throws IOException {
        Checkpoint exact = checkpointAt(Objects.requireNonNull(day.closing()));
        NavigableSet<Checkpoint> all = checkpoints();
        StoredFile file = all.isEmpty() || all.last().minute() < exact.minute()
                ? null
                : filesOf(all.contains(exact) ? exact : all.last()).get(shard);
        if (file == null) {
            throw new IOException(
                    "the object store lacks counter shard " + shard + " of " + Minutes.formatDay(day.number()));
        }
        return new RemoteDays.RemoteFile(file.bytes(), file.archive(), out -> {
            for (StoredFile.Piece piece : file.pieces()) {
                try {
                    get(nameOf(piece), out);
                } catch (AuthenticatedStream.BrokenSealException e) {
                    throw new IOException("the store's object " + nameOf(piece) + " is damaged", e);
                }
            }
        });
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
