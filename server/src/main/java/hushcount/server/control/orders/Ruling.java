package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.orders.Protocol.Outcome;
import hushcount.server.control.state.ControllerState;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.SerializationFeature;

/** A {@link Decision} or a {@link Refusal}, ready to be logged and answered. */
public record Ruling(ControllerState next, @Nullable String action, Outcome outcome) {
    public static Ruling of(Administration admin, Function<Administration, Decision> decider) {
        try {
            Decision decision = decider.apply(admin);
            return new Ruling(
                    decision.next(),
                    decision.action(),
                    new Outcome(
                            200,
                            Json.MAPPER
                                    .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                                    .valueToTree(decision.answer())));
        } catch (Refusal refusal) {
            return refused(admin.state(), refusal);
        }
    }

    static Ruling refused(ControllerState state, Refusal refusal) {
        return new Ruling(state, null, Outcome.of(refusal));
    }
}
