package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Reads each poll's records on all cores, passes them on in order, and notices when the options do not fit them. */
final class TopicRecords {
    private static final int MOST_INVALID_AT_FIRST = 100;
    private static final int SKIPPED_WORTH_A_NOTE = 10_000;

    @SuppressWarnings("ThreadLocalUsage") // A command has one of these.
    private final ThreadLocal<RecordReader> readers;

    private final boolean keepsRefused;
    private boolean sawEvent;
    private long invalid;
    private long skipped;

    TopicRecords(RecordReader.Rules rules) {
        readers = ThreadLocal.withInitial(() -> new RecordReader(rules));
        keepsRefused = rules.keepsRefused();
    }

    /** With a wrong --field or --where no record is an event, and committing would pass over them all. */
    boolean areOptionsInDoubt() {
        return !sawEvent && (skipped > 0 || (invalid > 0 && !keepsRefused));
    }

    void requireFittingOptions() {
        if (!sawEvent && !keepsRefused && invalid >= MOST_INVALID_AT_FIRST) {
            throw new Failure("none of the first " + Totals.grouped(invalid) + " records is an event, so no offset was"
                    + " committed. Check --field with --dry-run, or give --refused to keep them and go on.");
        }
    }

    void pass(ConsumerRecords<byte[], byte[]> polled, Destination destination) throws IOException {
        for (TopicPartition partition : polled.partitions()) {
            String source = partition.topic() + "/" + partition.partition();
            List<Optional<Row>> rows = polled.records(partition).parallelStream()
                    .map(record -> readers.get().read(source, record))
                    .toList();
            for (Optional<Row> row : rows) {
                if (row.isPresent()) {
                    add(row.get(), destination);
                } else {
                    skip(destination);
                }
            }
        }
    }

    private void add(Row row, Destination destination) throws IOException {
        sawEvent |= row.problem() == null;
        invalid += row.problem() == null ? 0 : 1;
        destination.add(row);
    }

    private void skip(Destination destination) {
        destination.skip();
        if (++skipped == SKIPPED_WORTH_A_NOTE && !sawEvent) {
            Progress.note("--where has skipped every record so far. No offset is committed until one is an event.");
        }
    }
}
