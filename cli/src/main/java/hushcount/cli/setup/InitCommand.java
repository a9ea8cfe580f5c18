package hushcount.cli.setup;

import hushcount.cli.api.Access;
import hushcount.server.identity.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        header = "Write each machine's configuration, certificates and tokens.",
        description = "Creates the files of a new cluster and starts nothing. Three nodes or more keep three copies"
                + " of everything. Unless all hosts are loopback addresses, the cluster serves HTTPS only.",
        footer = {
            "",
            "Example:",
            "  hushcount init --dir prod --hosts a.example.com@east,b.example.com@west,c.example.com@north"
        },
        sortOptions = false)
public final class InitCommand implements Callable<Integer> {
    @Option(
            names = "--hosts",
            required = true,
            arity = "1..*",
            split = ",",
            paramLabel = Hosts.FORM,
            hideParamSyntax = true,
            description = "The machines, apart by commas, as other nodes and clients reach them. A node keeps three"
                    + " ports from PORT (default: 7700). A shard's copies go to different zones.")
    List<String> hosts = List.of();

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to write (default: ${DEFAULT-VALUE}).")
    Path dir = Path.of("hushcount-cluster");

    @Option(names = "--tls", description = "Serve HTTPS on loopback too.")
    boolean tls;

    @Option(
            names = "--join",
            description = "Write one secret for all nodes, in place of a folder for each. See 'node --join'.")
    boolean join;

    @Mixin
    CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException {
        List<NodeAddress> nodes = Hosts.parseAll(hosts);
        ClusterDirectory cluster = new ClusterDirectory(dir);
        cluster.create(
                nodes,
                creation.settings(),
                creation.ceiling(),
                creation.testClock(),
                !tls && Hosts.isLoopback(nodes.getFirst()));

        if (join) {
            cluster.replaceFoldersByJoinSecret();
            System.out.printf("Give every machine %s, and run there:%n%n", cluster.joinSecretFile());
            nodes.forEach(node -> System.out.println(
                    "  hushcount node --dir FOLDER --join join-secret.json --address " + Hosts.format(node)));
        } else {
            System.out.println("Move each folder to its machine, and run 'hushcount node --dir FOLDER' there:\n");
            for (NodeAddress node : nodes) {
                System.out.printf("  %s  ->  %s%n", cluster.node(node.id()).root(), node.host());
            }
        }
        System.out.printf("""

                Keep %s safe, and off the nodes. It holds the tokens (%s)
                and the key that signs new nodes' certificates. Clients need only ca.pem and a token.
                Once the nodes run, let them count with: hushcount admin begin --first-start --dir %s
                Then check them with: hushcount status --dir %s
                """, cluster.admin(), Access.file(dir).getFileName(), dir, dir);
        return 0;
    }
}
