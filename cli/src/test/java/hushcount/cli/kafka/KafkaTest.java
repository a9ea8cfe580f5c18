package hushcount.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.DisconnectException;
import org.junit.jupiter.api.Test;

class KafkaTest {
    @Test
    void aLostConnectionIsToldInWords() {
        assertThat(Kafka.failure(DisconnectException.INSTANCE)).hasMessage("Kafka: the connection was lost");
        assertThat(Kafka.failure(new KafkaException(DisconnectException.INSTANCE)))
                .hasMessage("Kafka: the connection was lost");
    }
}
