package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.junit.jupiter.api.Test;

class TopicSourceTest {
    @Test
    void aTopicWhoseSettingsCannotBeReadMayBeCompacted() {
        for (RuntimeException refusal :
                List.of(new TopicAuthorizationException("no"), new UnsupportedVersionException("no"))) {
            Admin admin = (Admin)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, _, _) -> {
                        throw refusal;
                    });

            assertThatThrownBy(() -> TopicSource.refuseCompaction(admin, "plays"))
                    .hasMessageContainingAll("DescribeConfigs", "--unique-keys");
        }
    }
}
