package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two partitions end at 10, and a transaction has put one record into the first. */
class LogEndsTest {
    private final MockProducer<byte[], byte[]> producer = new MockProducer<>();
    private final LogEnds ends = new LogEnds(Map.of(0, 10L, 1, 10L));

    @BeforeEach
    void begin() {
        producer.initTransactions();
        producer.beginTransaction();
        store(0, 10);
    }

    @Test
    void aLostAbortIsNoticed() {
        ends.abort(producer);
        store(0, 11);

        assertThat(ends.wereCut()).isTrue();
    }

    @Test
    void aLostCommitIsNoticed() {
        ends.commit(producer);
        store(0, 11);

        assertThat(ends.wereCut()).isTrue();
    }

    @Test
    void anAbortTakesAnOffsetOnlyWhereItsTransactionHadRecords() {
        ends.abort(producer);
        producer.beginTransaction();
        ends.abort(producer);
        store(0, 12);
        store(1, 10);

        assertThat(ends.wereCut()).isFalse();
    }

    private void store(int partition, long offset) {
        ends.noteStored(new RecordMetadata(new TopicPartition("t", partition), offset, 0, 0, 0, 0));
    }
}
