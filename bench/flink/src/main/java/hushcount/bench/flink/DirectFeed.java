package hushcount.bench.flink;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.source.legacy.ParallelSourceFunction;

/** Hands records to the job in memory: no network, no copy on disk, and so the cheapest feed there is. */
@SuppressWarnings("deprecation") // The old source interface is the shortest path into a job.
final class DirectFeed implements Feed {
    private static final BlockingQueue<Batch> QUEUE = new ArrayBlockingQueue<>(256);

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Batch(byte[][] records, CompletableFuture<Void> taken) {}

    private static final class Source implements ParallelSourceFunction<byte[]> {
        private static final long serialVersionUID = 1;

        private volatile boolean cancelled;

        @Override
        public void run(SourceContext<byte[]> job) throws InterruptedException {
            while (!cancelled) {
                Batch batch = QUEUE.poll(1, TimeUnit.SECONDS);
                if (batch != null) {
                    synchronized (job.getCheckpointLock()) {
                        for (byte[] record : batch.records) {
                            job.collect(record);
                        }
                    }
                    batch.taken.complete(null);
                }
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }

    @Override
    public DataStreamSource<byte[]> source(StreamExecutionEnvironment job) {
        return job.addSource(new Source());
    }

    @Override
    public CompletableFuture<Void> offer(byte[][] records) throws InterruptedException {
        Batch batch = new Batch(records, new CompletableFuture<>());
        QUEUE.put(batch);
        return batch.taken;
    }

    @Override
    public List<ProcessHandle> processes() {
        return List.of();
    }

    @Override
    public void close() {
        QUEUE.clear();
    }
}
