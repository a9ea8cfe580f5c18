package hushcount.server.http;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.read.release.Releases;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Hands out {@link Ticket}s, and draws one for an order that arrives without. */
final class TicketDesk implements AutoCloseable {
    interface Order {
        void give(Ticket ticket) throws IOException, InterruptedException;
    }

    private final Releases releases;
    private final Pauses pauses;
    private final Worker watcher;

    TicketDesk(ClusterView views, Releases releases) {
        this.releases = releases;
        pauses = new Pauses(System::nanoTime, views::current);
        watcher = new Worker(Environment.SYSTEM, "pauses", Urgency.RELEASE, pauses::look);
        watcher.start();
    }

    List<Route> routes() {
        return List.of(Route.get(Ticket.PATH, RequestClass.OPERATE, this::handOut));
    }

    private void handOut(Exchange exchange) {
        exchange.reply().json(Map.of("ticket", draw(releases.freshView()).toString()));
    }

    void withTicket(Exchange exchange, Order order) throws IOException, InterruptedException {
        String brought = exchange.request().getHeaders().get(Ticket.HEADER);
        if (brought != null) {
            order.give(Ticket.parse(brought));
            return;
        }
        // In this order, since a pause may also come while the view is fetched.
        View fresh = releases.freshView();
        try {
            order.give(draw(pauses.viewBeforePause().orElse(fresh)));
        } catch (Refusal refusal) {
            throw refusal.status() != Ticket.STALE
                    ? refusal
                    : new Refusal(
                            503,
                            "The order may have been overtaken by a later one, and was not carried out. If you still mean it, send it again.");
        }
    }

    private static Ticket draw(View view) {
        return Ticket.at(view, ThreadLocalRandom.current().nextLong());
    }

    @Override
    public void close() {
        watcher.close();
    }
}
