package hushcount.bench.flink;

import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.load.Sender;
import hushcount.generator.load.TextBatch;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** How records reach the job. */
interface Feed extends AutoCloseable {
    DataStreamSource<byte[]> source(StreamExecutionEnvironment job);

    /** Completes when the feed has taken the records, which is before the job judges them. May block. */
    CompletableFuture<Void> offer(byte[][] records) throws InterruptedException;

    /** The processes that the feed needs beside this one. */
    List<ProcessHandle> processes();

    @Override
    void close();

    /** A feed gives no verdicts, so all that it takes is scored as counted. */
    default CompletableFuture<Verdicts> offerAsCounted(byte[][] records) throws InterruptedException {
        Verdicts taken = new Verdicts(records.length);
        for (int event = 0; event < taken.size(); event++) {
            taken.set(event, Verdict.COUNTED);
        }
        return offer(records).thenApply(_ -> taken);
    }

    default Sender sender(Model model, boolean withIds) {
        TextBatch batch = new TextBatch(model);
        return new Sender() {
            @Override
            public void add(Event event) {
                batch.add(event);
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                return offerAsCounted(Records.drain(batch, withIds));
            }
        };
    }
}
