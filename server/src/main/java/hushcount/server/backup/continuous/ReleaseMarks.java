package hushcount.server.backup.continuous;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.env.Environment;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.witness.OutsideWitness;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Token;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Publication;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The store's record of the newest release: an object that is named by the minute and a hash of it with the cluster's secret. A mark
 * can halt the cluster, so nobody who merely writes to the bucket may be able to make one. Its content says which writer agreed on which counts,
 * and is empty before 6.0.0.
 */
public final class ReleaseMarks implements OutsideWitness {
    static final String FOLDER = "witness/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{1,9})\\..*");

    private static final int MOST_CONTENT_BYTES = 256;

    private final Environment env;
    private final Genesis genesis;
    private final Bucket.Opener buckets;

    public ReleaseMarks(Environment env, Genesis genesis, Bucket.Opener buckets) {
        this.env = env;
        this.genesis = genesis;
        this.buckets = buckets;
    }

    @Override
    public CompletableFuture<Integer> newestMinute(StoreAddress store) {
        CompletableFuture<Integer> answer = new CompletableFuture<>();
        env.spawn(() -> {
            try {
                answer.complete(newestIn(buckets.open(store)));
            } catch (IOException | RuntimeException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }

    int newestIn(Bucket bucket) throws IOException {
        NavigableSet<Integer> minutes = minutesIn(bucket);
        return minutes.isEmpty() ? 0 : minutes.last();
    }

    /** A mark that the view has no published release for. */
    record Ahead(int minute, String content) {}

    Optional<Ahead> newestAheadOf(View view, Bucket bucket) throws IOException {
        int newest = newestIn(bucket);
        return newest < view.progress().nextMinute()
                ? Optional.empty()
                : Optional.of(new Ahead(newest, contentAt(newest, bucket)));
    }

    boolean isNewestByWriterOf(View view, Bucket bucket) throws IOException {
        int newest = newestIn(bucket);
        return newest > 0 && contentAt(newest, bucket).startsWith(writerOf(view));
    }

    private String contentAt(int minute, Bucket bucket) throws IOException {
        try (InputStream mark = bucket.get(nameOf(minute))) {
            return new String(mark.readNBytes(MOST_CONTENT_BYTES), UTF_8);
        }
    }

    /** Whether it is a repeat of the agreed release's own mark, as after a change of leader. One from before 6.0.0 has only its minute. */
    boolean isOfAgreedRelease(Ahead mark, View view) {
        Publication agreed = Objects.requireNonNull(view.progress().agreed());
        return mark.content().isEmpty()
                ? mark.minute() <= agreed.minute()
                : mark.content().equals(contentOf(agreed, view));
    }

    static boolean isByWriterOf(View view, Ahead mark) {
        return mark.content().startsWith(writerOf(view));
    }

    void put(Bucket bucket, Publication release, View view) throws IOException {
        bucket.put(nameOf(release.minute()), contentOf(release, view).getBytes(UTF_8));
    }

    /** For a mark that may have replaced a successor's. Nobody can take it for a repeat of their own. */
    void putContested(Bucket bucket, Publication release) throws IOException {
        bucket.put(nameOf(release.minute()), "contested".getBytes(UTF_8));
    }

    /**
     * Marks the published release if that went without, and deletes the marks before it. A mark goes only once a later one is there, so
     * a cluster that was put back cannot lower the record.
     */
    void tidyUp(Bucket bucket, View view) throws IOException {
        Publication published = view.progress().published();
        if (published == null) {
            return;
        }
        NavigableSet<Integer> known = minutesIn(bucket);
        if (known.ceiling(published.minute()) == null) {
            put(bucket, published, view);
        }
        for (int earlier : known.headSet(published.minute())) {
            bucket.delete(nameOf(earlier));
        }
    }

    private String contentOf(Publication release, View view) {
        return writerOf(view)
                + signed(
                        "counts " + release.minute() + " "
                                + release.digests().stream().toList(),
                        genesis);
    }

    private static String writerOf(View view) {
        return Optional.ofNullable(view.schedule().writer())
                        .map(StoreWriter::id)
                        .orElse("") + " ";
    }

    private NavigableSet<Integer> minutesIn(Bucket bucket) throws IOException {
        NavigableSet<Integer> minutes = new TreeSet<>();
        for (String name : bucket.list(FOLDER).keySet()) {
            Matcher mark = NAME.matcher(name);
            if (mark.matches() && name.equals(nameOf(Integer.parseInt(mark.group(1))))) {
                minutes.add(Integer.parseInt(mark.group(1)));
            }
        }
        return minutes;
    }

    private String nameOf(int minute) {
        return FOLDER + minute + "." + signed("release " + minute, genesis);
    }

    static String signed(String statement, Genesis genesis) {
        return Token.hash(statement + " " + genesis.countKey().k0() + " "
                + genesis.countKey().k1());
    }
}
