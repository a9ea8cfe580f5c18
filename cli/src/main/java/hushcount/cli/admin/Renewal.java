package hushcount.cli.admin;

import hushcount.cli.api.Access;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.server.identity.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** Writes fresh certificates for some of a cluster's nodes. */
record Renewal(ClusterDirectory directory, List<NodeAddress> nodes) {
    /** For the nodes that the folder knows. One of an earlier release may lack the id of a node that was added. */
    static void offline(ClusterDirectory directory, List<String> named) throws IOException {
        List<NodeAddress> known = directory.knownNodes();
        new Renewal(directory, known).renew(named);
        boolean plainHttp = directory.template().plainHttp();
        List<URI> nameless = new ArrayList<>(Access.read(directory.root()).urls());
        known.forEach(node -> nameless.remove(Hosts.url(node, plainHttp)));
        if (named.isEmpty() && !nameless.isEmpty()) {
            throw new Failure(
                    "the nodes at " + nameless + " were left out. Name each as ID=HOST; its node.json has both.");
        }
    }

    /** Each node is an id, or ID=HOST. None means all. */
    void renew(List<String> named) throws IOException {
        for (NodeAddress node :
                named.isEmpty() ? nodes : named.stream().map(this::node).toList()) {
            System.out.printf("%s  ->  %s%n", directory.renewCertificate(node), node.host());
        }
        System.out.println("Copy each folder's files into that node's tls folder. No restart is needed.");
    }

    private NodeAddress node(String text) {
        String[] idAndHost = text.split("=", 2);
        return idAndHost.length == 2
                ? Hosts.parse(idAndHost[0], idAndHost[1], List.of())
                : nodes.stream()
                        .filter(node -> node.id().equals(text))
                        .findAny()
                        .orElseThrow(() -> new Failure("there is no node " + text
                                + "; 'hushcount status' lists them. While the cluster is down, give ID=HOST."));
    }
}
