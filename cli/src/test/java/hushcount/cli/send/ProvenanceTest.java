package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class ProvenanceTest {
    private static final TopicIdentity TOPIC = topic("kafka", 1);
    private static final OffsetAndMetadata OF_RELEASE_6 = Mark.plain(new OffsetAndMetadata(100));

    @Test
    void anEarlierReleasesOffsetIsTrustedAsFarAsTheBookmarkGoes() {
        assertThat(of(OF_RELEASE_6, TOPIC, 100)).isEqualTo(Provenance.TRUSTED);
        assertThat(of(OF_RELEASE_6, TOPIC, 99)).isEqualTo(Provenance.OTHER_RUN);
        assertThat(of(OF_RELEASE_6, topic("kafka", 2), 100)).isEqualTo(Provenance.EARLIER_TOPIC);
        assertThat(Provenance.of(OF_RELEASE_6, TOPIC, "live", Optional.empty())).isEqualTo(Provenance.TRUSTED);
    }

    @Test
    void anOffsetThatWasSetByHandOrByMirrorMakerIsTrusted() {
        OffsetAndMetadata mirrored =
                Mark.signed(OF_RELEASE_6, Mark.Signature.of(topic("another", 2), "live"), Optional.empty());
        OffsetAndMetadata outlived =
                Mark.signed(OF_RELEASE_6, Mark.Signature.of(topic("kafka", 2), "live"), Optional.empty());

        assertThat(of(new OffsetAndMetadata(100), TOPIC, 0)).isEqualTo(Provenance.TRUSTED);
        assertThat(of(mirrored, TOPIC, 0)).isEqualTo(Provenance.TRUSTED);
        assertThat(of(outlived, TOPIC, 100)).isEqualTo(Provenance.EARLIER_TOPIC);
    }

    private static Provenance of(OffsetAndMetadata committed, TopicIdentity bookmarked, long offset) {
        return Provenance.of(committed, TOPIC, "live", Optional.of(new Bookmark.Spot(bookmarked.id(), offset)));
    }

    private static TopicIdentity topic(String kafka, long id) {
        return new TopicIdentity("plays", kafka, _ -> new Uuid(7, id));
    }
}
