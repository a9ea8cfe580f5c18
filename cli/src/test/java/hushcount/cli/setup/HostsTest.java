package hushcount.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.identity.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostsTest {
    @Test
    void readsPortsAndZones() {
        List<NodeAddress> nodes = Hosts.parseAll(List.of("A.example", " a.example@east ", "", "[fd00::1]:9000@west"));
        assertThat(nodes)
                .containsExactly(
                        new NodeAddress("n1", "a.example", 7700, ""),
                        new NodeAddress("n2", "a.example", 7710, "east"),
                        new NodeAddress("n3", "fd00::1", 9000, "west"));
        assertThat(Hosts.url(nodes.getLast(), false)).hasToString("https://[fd00::1]:9000");
    }

    @Test
    void aFinalDotIsDropped() {
        assertThat(Hosts.parseAll(List.of("a.svc.cluster.local.:7700")))
                .containsExactly(new NodeAddress("n1", "a.svc.cluster.local", 7700, ""));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            https://a.example               => is not HOST[:PORT][@ZONE]
            a.example:http                  => is not HOST[:PORT][@ZONE]
            fd00::1                         => is not HOST[:PORT][@ZONE]
            a.example:70000                 => port from 1 to 65533
            hush_node_1:7700                => cannot have an underscore
            0.0.0.0                         => is no machine's address
            a.example:7700 a.example:7702   => n1 and n2 overlap
            localhost a.example             => cannot reach a loopback address
            """)
    void refusesWhatCannotWork(String hosts, String message) {
        assertThatThrownBy(() -> Hosts.parseAll(List.of(hosts.split(" ")))).hasMessageContaining(message);
    }
}
