package hushcount.cli.local;

import hushcount.formats.Json;
import hushcount.rpc.RpcConnection;
import hushcount.server.admin.Status;
import hushcount.server.peer.PeerMethod;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;

/** Asks the controller for its nodes under a node's certificate, since the folder's tokens may have been revoked. */
final class MemberList implements AutoCloseable {
    private static final Duration FOR_ANSWER = Duration.ofSeconds(3);

    private final List<RpcConnection> connections;

    MemberList(List<LocalNode> nodes) throws IOException {
        SSLContext tls = TlsFiles.load(nodes.getLast().directory().tls());
        connections = nodes.stream()
                .map(LocalNode::address)
                .map(node -> new RpcConnection(InetSocketAddress.createUnresolved(node.host(), node.peerPort()), tls))
                .toList();
    }

    /** Their ids, unless the controller has no leader. */
    Optional<List<String>> ask() {
        List<CompletableFuture<Optional<byte[]>>> calls = connections.stream()
                .map(node -> node.call(PeerMethod.STATUS, Json.write(""), FOR_ANSWER)
                        .handle((answer, _) -> Optional.ofNullable(answer)))
                .toList();
        return calls.stream()
                .flatMap(call -> call.join().stream())
                .findFirst()
                .map(answer -> Json.read(answer, Status.class).nodes().stream()
                        .map(Status.NodeStatus::id)
                        .toList());
    }

    @Override
    public void close() {
        connections.forEach(RpcConnection::close);
    }
}
