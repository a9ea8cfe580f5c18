package hushcount.server.admin;

import hushcount.server.view.View;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Questions that only the controller's leader can answer. Futures fail within a few seconds if there is none. */
public interface ControllerClient {
    /** A view at least as new as this call (a linearizable read). Concurrent calls share one request. */
    CompletableFuture<View> freshView();

    /** The body of {@code GET /v1/status}. */
    CompletableFuture<Status> status();

    /**
     * Carries out {@code POST /v1/admin/ACTION} and gives the answer's body. The future fails with {@link Refusal} if
     * the request itself is at fault.
     *
     * @param operator the name of the caller's token, for the audit log
     */
    CompletableFuture<JsonNode> admin(String operator, AdminRequest request, @Nullable Ticket ticket);

    /** The body of {@code GET /v1/challenge}. The future fails with {@link Refusal} unless the cluster may lack its tokens. */
    CompletableFuture<JsonNode> challenge();

    /** Positive if a proof of the authority's key stands in for an operator's token, which it does for one request. */
    CompletableFuture<Duration> standIn(String proof);
}
