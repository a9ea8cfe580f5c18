package hushcount.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisplacedNodeTest {
    /** 2.0.0 wrote a new node's folder, and left the founders recorded as the members. */
    @Test
    void aNodeThatTookAFoundersPortsIsStartedInItsPlace(@TempDir Path root) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        List<NodeAddress> founders = Hosts.parseAll(List.of(Hosts.LOOPBACK, Hosts.LOOPBACK));
        directory.create(founders, Settings.DEFAULT, null, null, true);
        NodeAddress heir =
                new NodeAddress("n3", Hosts.LOOPBACK, founders.getLast().port(), "");
        directory.addNode(heir, List.of(founders.getFirst(), heir));

        assertThat(LocalCluster.withoutDisplaced(directory))
                .extracting(node -> String.valueOf(node.root().getFileName()))
                .containsExactly("n1", "n3");
    }
}
