package hushcount.server.control.orders;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerMethod;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The messages of the controller's {@link PeerMethod}s, all in JSON. A node that does not lead fails the leader's methods. */
public final class Protocol {
    public static final byte[] NOTHING = new byte[0];

    public record Order(
            String operator,
            AdminRequest request,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Ticket ticket) {}

    /**
     * It is no {@link AdminRequest}, since only a node that has opened a backup may vouch for a day.
     *
     * @param shardsAreIn each counter shard was seen to have two archives that reach the day's last release. If the cluster has
     *     more of the day, the object store was seen to have the shards that are lost.
     * @param importVersion null unless the day is being imported. It names the staged import that the sender has seen, or is 0.
     */
    public record Restoration(
            String operator,
            ClosedDay day,
            boolean shardsAreIn,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long importVersion) {
        public Restoration(String operator, ClosedDay day, boolean shardsAreIn) {
            this(operator, day, shardsAreIn, null);
        }
    }

    public record ControllerRestoration(Token caller, boolean keepOwnToken, ControllerBackup backup) {}

    /**
     * See {@link hushcount.server.catalogue.CatalogueStore#store}. Only a node that has shared the file may ask.
     *
     * @param expectsNoEditions no plan named a catalogue when the file was begun, so it may have kept none
     */
    public record NewCatalogue(
            String operator,
            String file,
            @Nullable Instant restoredFrom,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Ticket ticket,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean expectsNoEditions) {}

    /**
     * Only a node that has opened the receipt may ask.
     *
     * @param version of the view that the receipt was issued under
     * @param minute the newest release in that view
     * @param lostLedgers the shards whose history lacks the receipt's place, each with its last rescue at that time
     */
    public record UnhonouredReceipt(
            String producer, String run, long version, int minute, Map<Integer, Long> lostLedgers) {}

    /** Only a node that has found these days whole in the object store may ask. */
    public record Offload(long scheduleVersion, Set<Integer> days) {}

    /**
     * The leader's answer to an order.
     *
     * @param status an HTTP status; unless it is 200, the body is the text of the refusal
     */
    public record Outcome(int status, JsonNode body) {
        static Outcome of(Refusal refusal) {
            return new Outcome(refusal.status(), Json.MAPPER.valueToTree(refusal.getMessage()));
        }

        /** The answer to a question, which may throw {@link Refusal}. */
        public static Outcome of(Supplier<Object> question) {
            try {
                return new Outcome(200, Json.MAPPER.valueToTree(question.get()));
            } catch (Refusal refusal) {
                return of(refusal);
            }
        }
    }

    private Protocol() {}
}
