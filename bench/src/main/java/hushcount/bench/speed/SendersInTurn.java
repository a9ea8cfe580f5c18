package hushcount.bench.speed;

import hushcount.generator.Event;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends each batch through the next of several senders, as a load balancer in front of many producers would. */
final class SendersInTurn implements Sender {
    private final List<Sender> senders;
    private int turn;

    SendersInTurn(List<Sender> senders) {
        this.senders = senders;
    }

    @Override
    public void add(Event event) {
        senders.get(turn).add(event);
    }

    @Override
    public CompletableFuture<Verdicts> send() throws InterruptedException {
        Sender filled = senders.get(turn);
        turn = (turn + 1) % senders.size();
        return filled.send();
    }
}
