package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcException;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.store.Directories;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.NodeCredentials;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Ends a revoked certificate on which a cluster has started again. Its node and a thief hold the same key, and only the address tells
 * them apart. So the node at the member's address is handed a new key, and the cluster then refuses all older ones of that name.
 */
record CertificateSwap(Api api, Path authorityKey) {
    private static final Duration FOR_ANSWER = Duration.ofSeconds(10);

    void swap(NodeAddress node) throws IOException {
        Path authority = authorityKey.resolveSibling(TlsFiles.AUTHORITY);
        if (!Files.exists(authority)) {
            throw new Failure(
                    "it works until you put the cluster's ca.pem beside " + authorityKey + " and restore again");
        }
        Path fresh = Files.createTempDirectory("hushcount-certificate");
        try {
            Certificates.load(authority, authorityKey).issue(fresh, node.id(), List.of(node.host()));
            handOver(node, fresh);
            api.admin(new AdminRequest.RetireCertificates(node.id(), NodeCredentials.validFrom(fresh)));
            System.out.printf("%s had been removed, so its old certificates are refused from now on.%n", node.id());
        } finally {
            Directories.deleteTree(fresh);
        }
    }

    /** After a rollback the node may be gone for good, which is no reason to leave its certificate working. */
    private static void handOver(NodeAddress node, Path fresh) throws IOException {
        var address = InetSocketAddress.createUnresolved(node.host(), node.peerPort());
        try (RpcConnection connection = new RpcConnection(address, TlsFiles.load(fresh))) {
            connection
                    .call(PeerMethod.RENEW_CERTIFICATE, Json.write(NodeCredentials.readFrom(fresh)), FOR_ANSWER)
                    .join();
        } catch (CompletionException e) {
            System.err.printf(
                    "%s did not take a new certificate: %s. If it is to run, use 'hushcount admin renew-certificates %s'.%n",
                    node.id(), RpcException.describe(e), node.id());
        }
    }
}
