package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.Ticket;
import hushcount.server.view.View;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TicketDeskTest extends WithStagedNode {
    @Test
    void anOrderKeepsTheTicketThatItBringsAndGetsOneOtherwise() throws Exception {
        String ticket = node.send(node.request("operator", Ticket.PATH))
                .json()
                .required("ticket")
                .asString();
        node.post("operator", "/v1/admin/declare-moved", "application/json", "{}");
        assertThat(node.controller.lastTicket).isNotNull().isNotEqualTo(Ticket.parse(ticket));

        assertThat(orderWith(ticket)).isEqualTo(200);
        assertThat(node.controller.lastTicket).hasToString(ticket);
        assertThat(orderWith("mine")).isEqualTo(400);
    }

    private int orderWith(String ticket) throws Exception {
        return node.send(node.request("operator", "/v1/admin/declare-moved")
                        .header(Ticket.HEADER, ticket)
                        .POST(BodyPublishers.noBody()))
                .status();
    }

    @Test
    void whatPiledUpInAPauseIsDatedBeforeIt() {
        AtomicLong seconds = new AtomicLong();
        Pauses pauses = new Pauses(() -> Duration.ofSeconds(seconds.get()).toNanos(), node.controller::current);
        View before = node.controller.announce();
        assertThat(pauses.viewBeforePause()).isEmpty();

        seconds.set(90);
        node.controller.announce();
        for (; seconds.get() <= 95; seconds.incrementAndGet()) {
            assertThat(pauses.viewBeforePause()).contains(before);
        }
        assertThat(pauses.viewBeforePause()).isEmpty();
    }
}
