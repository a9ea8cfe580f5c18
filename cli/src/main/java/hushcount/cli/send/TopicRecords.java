package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Reads each poll's records, passes them on in order, and notices when the options do not fit them. */
final class TopicRecords {
    private static final int MOST_INVALID_AT_FIRST = 100;
    private static final int SKIPPED_WORTH_A_NOTE = 10_000;
    /**
     * Handing records to other cores doubles the processor time of reading them, so a reader that keeps up does not.
     * Nor does a reader of plain JSON, which takes no longer to read than to hand over.
     */
    private static final long LAG_WORTH_ALL_CORES = 100_000;

    private final RecordReader.Rules rules;
    private final boolean commits;
    private List<String> fields;

    @SuppressWarnings("ThreadLocalUsage") // A command has one of these.
    private ThreadLocal<RecordReader> readers;

    private boolean sawEvent;
    private long invalid;
    private long skipped;

    /** What is known of the options. With a wrong --field or --where no record is an event. */
    enum Fit {
        /** They have found no event, but dropped no record either. */
        UNTRIED,
        /** They have dropped records, and found no event. */
        IN_DOUBT,
        PROVEN
    }

    TopicRecords(RecordReader.Rules rules, boolean commits) {
        this.commits = commits;
        this.rules = rules;
        fields = rules.rows().fields();
        readers = readersOf(rules, fields);
    }

    private static ThreadLocal<RecordReader> readersOf(RecordReader.Rules rules, List<String> fields) {
        return ThreadLocal.withInitial(() -> new RecordReader(rules, fields));
    }

    /** The options have yet to show that they find a new field. */
    private void followFields() {
        List<String> needed = rules.rows().fields();
        if (!needed.equals(fields)) {
            sawEvent &= fields.containsAll(needed);
            invalid = 0;
            fields = needed;
            readers = readersOf(rules, needed);
        }
    }

    /** False in a dry run. */
    boolean areCommitted() {
        return commits;
    }

    Fit fit() {
        if (sawEvent) {
            return Fit.PROVEN;
        }
        return skipped > 0 || (invalid > 0 && !rules.keepsRefused()) ? Fit.IN_DOUBT : Fit.UNTRIED;
    }

    private void requireFittingOptions(Destination destination) throws IOException {
        if (isAllInvalid()) {
            // Their verdicts may show that the field which they lack was dropped.
            destination.flush().join();
            followFields();
        }
        if (isAllInvalid()) {
            throw new Failure("none of the first %s records is an event with %s, so no offset was committed for them."
                            .formatted(Totals.grouped(invalid), String.join(", ", fields))
                    + " Check --field with --dry-run, or give --refused to keep them and go on.");
        }
    }

    private boolean isAllInvalid() {
        return commits && !sawEvent && !rules.keepsRefused() && invalid >= MOST_INVALID_AT_FIRST;
    }

    /** @param lag the records that are left to read after these */
    void pass(ConsumerRecords<byte[], byte[]> polled, long lag, Destination destination) throws IOException {
        followFields();
        for (TopicPartition partition : polled.partitions()) {
            String source = sourceOf(partition);
            if (lag > LAG_WORTH_ALL_CORES && rules.registry() != null) {
                passOnAllCores(source, polled.records(partition), destination);
            } else {
                for (ConsumerRecord<byte[], byte[]> record : polled.records(partition)) {
                    pass(readers.get().read(source, record), destination);
                }
            }
        }
    }

    private void passOnAllCores(String source, List<ConsumerRecord<byte[], byte[]>> records, Destination destination)
            throws IOException {
        List<Optional<Row>> rows = records.parallelStream()
                .map(record -> readers.get().readToKeep(source, record))
                .toList();
        for (Optional<Row> row : rows) {
            pass(row, destination);
        }
    }

    private void pass(Optional<Row> row, Destination destination) throws IOException {
        if (row.isPresent()) {
            add(row.get(), destination);
        } else {
            skip(destination);
        }
    }

    void passGap(TopicPartition partition, long from, long to, Destination destination) throws IOException {
        String source = sourceOf(partition);
        String reason = "Kafka deleted the offsets %d to %d before they were read".formatted(from, to - 1);
        if (commits && !rules.keepsRefused()) {
            throw new Failure(source + ": " + reason + ". Give --refused or --refused-topic to record that and go on.");
        }
        destination.lose(Refusals.Refused.of(source, from, Totals.DELETED, reason, new byte[0]), to - from);
    }

    static String sourceOf(TopicPartition partition) {
        return partition.topic() + "/" + partition.partition();
    }

    private void add(Row row, Destination destination) throws IOException {
        sawEvent |= row.problem() == null;
        invalid += row.problem() != null && row.fields().equals(fields) ? 1 : 0;
        destination.add(row);
        requireFittingOptions(destination);
    }

    private void skip(Destination destination) {
        destination.skip();
        if (++skipped == SKIPPED_WORTH_A_NOTE && !sawEvent) {
            Progress.note("--where has skipped every record so far. No offset is committed until one is an event.");
        }
    }
}
