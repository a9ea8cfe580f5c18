package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.orders.Protocol.Outcome;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Receipt;
import hushcount.server.identity.Sha256;
import hushcount.server.view.View;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets an order act at most once, and only in its time. A copy may lie in a paused node or a proxy, and arrive at any time.
 *
 * <ol>
 *   <li>A copy of an order that has a {@link Receipt} gets the first answer again.
 *   <li>An order is void if another with its subject was decided after its {@link Ticket} was drawn, or if the ticket has expired.
 *   <li>Any other is decided, and leaves a receipt even if it is refused or changes nothing, since a later copy might find its
 *       conditions met. Only "ask again" leaves none.
 * </ol>
 *
 * @param order what all its copies have in common, with the ticket
 */
public record OrderEnvelope(Object order, @Nullable Ticket ticket, Optional<String> subject, int lifeInReleases) {
    private static final int USUAL_LIFE_IN_RELEASES = 15;

    public static OrderEnvelope of(Protocol.Order order) {
        return new OrderEnvelope(order, order.ticket(), order.request().subject(), USUAL_LIFE_IN_RELEASES);
    }

    /** An upload may take hours. A restored catalogue needs no ticket, since it has its own date. A repeated update is
     * worked out anew, and may lead to another file, so only its ticket names it: see {@link Ticket#forContent}. */
    public static OrderEnvelope of(Protocol.NewCatalogue order) {
        Optional<String> subject = order.restoredFrom() == null ? Optional.of("catalogue") : Optional.empty();
        return new OrderEnvelope(
                Arrays.asList(order.operator(), order.ticket()), order.ticket(), subject, Minutes.PER_DAY);
    }

    public Ruling open(Administration admin, Function<Administration, Decision> decider) {
        ControllerState state = admin.state();
        if (subject.isEmpty()) {
            return Ruling.of(admin, decider);
        }
        String id = hash(order);
        for (Receipt receipt : state.receipts()) {
            if (receipt.order().equals(id)) {
                return new Ruling(state, null, Json.MAPPER.readValue(receipt.outcome(), Outcome.class));
            }
        }
        String about = hash(subject.get());
        long givenAt = ticket == null ? 0 : ticket.version();
        if (hasExpiredIn(state) || state.receipts().stream().anyMatch(later -> later.overtakes(about, givenAt))) {
            return Ruling.refused(
                    state,
                    new Refusal(
                            Ticket.STALE,
                            "The order came too late, or a later one has overtaken it. If you still mean it, send it with a new ticket."));
        }
        Ruling ruling = Ruling.of(admin, decider);
        if (ruling.outcome().status() == 503) {
            return ruling;
        }
        ControllerState next = ruling.next().with(ruling.next().progress());
        Receipt receipt = new Receipt(next.version(), id, about, Json.MAPPER.writeValueAsString(ruling.outcome()));
        boolean changes = ruling.next().version() != state.version();
        return new Ruling(next.withReceipt(receipt), changes ? ruling.action() : null, ruling.outcome());
    }

    /** A rollback loses receipts, so it ends all tickets: their versions lie ahead until it is noticed, and far behind afterwards. */
    public boolean hasExpiredIn(ControllerState state) {
        return ticket == null
                || ticket.version() > state.version()
                || state.version() - ticket.version() > View.ROLLBACK_LEAP / 2
                || state.progress().nextMinute() - ticket.minute() > lifeInReleases;
    }

    private static String hash(Object value) {
        return Sha256.of(ByteBuffer.wrap(Json.write(value)));
    }
}
