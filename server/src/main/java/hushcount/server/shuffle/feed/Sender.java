package hushcount.server.shuffle.feed;

import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The sending end of a link: a node's outboxes or its relay. On its own node it is called without any encoding. */
interface Sender {
    /** Never blocks. */
    CompletableFuture<Delivery> grant(Credit credit);

    static Sender on(String node, int method, Peers peers) {
        return credit -> peers.call(
                        Peers.Lane.DELTAS,
                        node,
                        method,
                        credit.encode(),
                        Duration.ofMillis((long) credit.quietMillis() + Link.CONNECTING_MILLIS))
                .thenApply(answer -> Delivery.decode(answer, credit));
    }

    static void serve(Sender sender, int method, Peers peers) {
        peers.register(method, request -> sender.grant(Credit.decode(request)).thenApply(Delivery::encode));
    }
}
