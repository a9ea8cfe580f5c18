package hushcount.server.backup.continuous;

import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The leader's part in storing one release: it has the counter shards uploaded, and then writes the {@link Checkpoint}. The methods block. */
record DayUpload(Shards shards, Plans plans) {
    interface Shards {
        CompletableFuture<StoredFile> upload(View view, ShardUploader.Request request);
    }

    interface Plans {
        /** Under the name that it has in any backup, so that it is restored in the same way. */
        byte[] sealedPlanOf(Day closed) throws IOException;
    }

    void storeOpen(Round round, Day day, Publication release) throws IOException {
        StoredDay stored = new StoredDay(round.bucket(), day);
        Checkpoint next = stored.checkpointAt(release);
        Checkpoint before = stored.checkpoints().lower(next);
        List<Integer> all = IntStream.range(0, release.counterShards()).boxed().toList();
        Map<Integer, StoredFile> indexed = before == null ? Map.of() : stored.soundFilesOf(before);
        StoredDay.Receipt receipt = stored.writeOpen(next, upload(round, next, release, all, indexed));
        storePlan(round, day.closedWith(release), next);
        new Sweeper(round).deleteOutdoneBy(receipt);
    }

    /** Sends those shards. The others keep their place in the index, also the ones that were given up since. */
    void storeClosed(Round round, Day day, List<Integer> lacking) throws IOException {
        StoredDay stored = new StoredDay(round.bucket(), day);
        Checkpoint last = stored.lastCheckpoint();
        Map<Integer, StoredFile> files = new TreeMap<>(stored.soundFilesOf(last));
        files.putAll(upload(round, last, Objects.requireNonNull(day.closing()), lacking, files));
        stored.write(last, files);
        storePlan(round, day, last);
    }

    void storePlan(Round round, Day closed, Checkpoint checkpoint) throws IOException {
        round.bucket().put(checkpoint.planName(), plans.sealedPlanOf(closed));
    }

    private Map<Integer, StoredFile> upload(
            Round round, Checkpoint next, Publication release, List<Integer> wanted, Map<Integer, StoredFile> indexed) {
        List<CompletableFuture<StoredFile>> uploads = wanted.stream()
                .map(shard -> shards.upload(
                        round.view(),
                        new ShardUploader.Request(
                                round.settings().address(),
                                shard,
                                release.minute(),
                                release.digests().get(shard),
                                next.closed(),
                                indexed.get(shard))))
                .toList();
        CompletableFuture.allOf(uploads.toArray(CompletableFuture<?>[]::new)).join();
        return uploads.stream().map(CompletableFuture::join).collect(Collectors.toMap(StoredFile::shard, file -> file));
    }
}
