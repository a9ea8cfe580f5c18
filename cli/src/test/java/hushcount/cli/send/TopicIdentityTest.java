package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TopicIdentityTest {
    private static final Uuid NONE = Uuid.ZERO_UUID;
    private static final Uuid FIRST = new Uuid(7, 1);
    private static final Uuid SECOND = new Uuid(7, 2);

    @Test
    void brokersThatAreUpgradedOneByOneMakeNoNewTopicAndHideNone() {
        Iterator<Uuid> answers = List.of(NONE, FIRST, NONE, FIRST, NONE, SECOND).iterator();
        TopicIdentity topic = new TopicIdentity("plays", "kafka", _ -> answers.next());
        assertThat(topic.isKnown()).isFalse();

        for (int answer = 0; answer < 4; answer++) {
            assertThat(topic.hasChanged()).isFalse();
        }
        assertThat(topic.hasChanged()).isTrue();
    }

    @Test
    void aBookmarkFromBeforeTheUpgradeStillHolds() {
        TopicIdentity topic = new TopicIdentity("plays", "kafka", _ -> FIRST);

        assertThat(topic.mayHaveBeen(NONE.toString())).isTrue();
        assertThat(topic.mayHaveBeen(SECOND.toString())).isFalse();
        assertThat(new TopicIdentity("plays", "kafka", _ -> NONE).mayHaveBeen(FIRST.toString()))
                .isTrue();
    }
}
