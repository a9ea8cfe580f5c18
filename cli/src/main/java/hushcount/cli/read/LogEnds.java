package hushcount.cli.read;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Notices that a partition's log was cut back, of which Kafka need not tell a producer: a record then gets an offset that
 * another had. Transactions end through it, as a commit or an abort takes an offset too.
 */
final class LogEnds {
    private final Map<Integer, Long> ends;
    private final Set<Integer> inTransaction = new HashSet<>();
    private boolean wereCut;

    LogEnds(Map<Integer, Long> ends) {
        this.ends = new HashMap<>(ends);
    }

    /** A partition's records are acknowledged in order. */
    synchronized void noteStored(RecordMetadata place) {
        if (place.hasOffset()) {
            wereCut |= place.offset() < ends.getOrDefault(place.partition(), 0L);
            ends.put(place.partition(), place.offset() + 1);
            inTransaction.add(place.partition());
        }
    }

    /** Every record of the transaction must have been noted. */
    void commit(Producer<?, ?> producer) {
        producer.commitTransaction();
        noteTransactionEnd();
    }

    /** Likewise. If Kafka lost the abort unnoticed, the next commit would include its records. */
    void abort(Producer<?, ?> producer) {
        producer.abortTransaction();
        noteTransactionEnd();
    }

    private synchronized void noteTransactionEnd() {
        inTransaction.forEach(partition -> ends.merge(partition, 1L, Long::sum));
        inTransaction.clear();
    }

    /** Where a partition ends at least once it has a marker more, and the transaction is committed. */
    synchronized long afterMarkerAndCommit(int partition) {
        return ends.getOrDefault(partition, 0L) + 2;
    }

    synchronized boolean wereCut() {
        return wereCut;
    }
}
