package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.witness.OutsideWitness;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Token;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The store's record of the newest release: an empty object, named by the minute and a hash of it with the cluster's secret. A mark
 * can halt the cluster, so nobody who merely writes to the bucket may be able to make one.
 */
public final class ReleaseMarks implements OutsideWitness {
    static final String FOLDER = "witness/";
    private static final Pattern NAME = Pattern.compile(FOLDER + "(\\d{1,9})\\..*");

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

    /** A mark goes only once a later one is there, so a cluster that was put back cannot lower the record. */
    void record(Bucket bucket, int minute) throws IOException {
        NavigableSet<Integer> known = minutesIn(bucket);
        if (minute > 0 && known.ceiling(minute) == null) {
            bucket.put(nameOf(minute), new byte[0]);
            for (int earlier : known) {
                bucket.delete(nameOf(earlier));
            }
        }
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
