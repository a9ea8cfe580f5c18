package hushcount.simulation;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Flips a bit of every day's secret in the views that a node receives, as bad memory might. Its counters then disagree. */
record WrongSecret(Peers peers, boolean hasCells) implements Peers {
    private static final Pattern SECRET = Pattern.compile("(\"secret\":\\{\"hex\":\")(.)");

    @Override
    public String self() {
        return peers.self();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        // What a head fetches for others stays packed, and under its checksum.
        boolean bringsView = hasCells
                ? method == PeerMethod.CELL_WATCH_VIEW || method == PeerMethod.CELL_FRESH_VIEW
                : method == PeerMethod.WATCH_VIEW || method == PeerMethod.FRESH_VIEW;
        return peers.call(lane, node, method, request, timeout)
                .thenApply(answer -> bringsView && answer.length > 0 ? spoil(answer) : answer);
    }

    @Override
    public void register(int method, RpcHandler handler) {
        peers.register(method, handler);
    }

    @Override
    public void registerForNamedMembers(int method, RpcHandler.WithToken handler) {
        peers.registerForNamedMembers(method, handler);
    }

    @Override
    public void registerForAnyCertificate(int method, RpcHandler handler) {
        peers.registerForAnyCertificate(method, handler);
    }

    private static byte[] spoil(byte[] patch) {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(patch))) {
            String json = SECRET.matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8))
                    .replaceAll(found -> "$1" + Integer.toHexString(Integer.parseInt(found.group(2), 16) ^ 1));
            try (InputStream packed =
                    new DeflaterInputStream(new ByteArrayInputStream(json.getBytes(StandardCharsets.UTF_8)))) {
                return packed.readAllBytes();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
