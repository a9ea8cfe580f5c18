package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Trouble;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The orders that give up acknowledged events. They may wait for half a minute, so each carries the trouble that it answers, and the
 * controller refuses it once that is over.
 *
 * @param seen what the operator has decided on
 */
record LastResorts(Connection connection, Trouble seen) {
    /** For an order by hand, which answers the trouble of this moment. */
    static LastResorts now(Connection connection) throws IOException {
        return new LastResorts(connection, troubleOf(connection.api(Role.OPERATOR)));
    }

    static Trouble troubleOf(Api api) {
        return Json.MAPPER.treeToValue(api.admin(new AdminRequest.ShowTrouble()), Trouble.class);
    }

    void declareLost(List<Integer> shards, String survivor) throws IOException {
        Api api = connection.api(Role.OPERATOR);
        List<String> gone = seen.nodes();
        for (int shard : shards) {
            api.admin(new AdminRequest.DeclareLost(shard, survivor, gone));
            System.out.println("Ledger " + shard + " goes on from the copy on " + survivor + ".");
        }
    }

    /** @param claimant the key, if the cluster is to be told that it has no backup */
    void abandon(@Nullable LocalDate named, @Nullable AuthorityKey claimant) throws IOException {
        Api api = connection.api(Role.OPERATOR);
        LocalDate day = named != null ? named : today(api);
        // The wait for the cluster's owner never ends by itself.
        Trouble carried = seen.kind() == Trouble.Kind.UNCLAIMED || seen.kind() == Trouble.Kind.EMPTIED
                ? Trouble.of(Trouble.Kind.NONE)
                : seen;
        AdminRequest order =
                new AdminRequest.AbandonDay(day, carried.nodes(), carried.kind().isHalt());
        JsonNode answer = claimant != null ? claimant.claimFor(order, connection) : api.admin(order);
        System.out.println(day + " is abandoned. Counting resumes at "
                + answer.required("resumes").asString() + ".");
        if (answer.has("lost_after")) {
            System.out.println("The releases after " + answer.get("lost_after").asString()
                    + " give 503 until a node that had saved them returns, or you run 'hushcount admin give-up-days'.");
        }
    }

    private static LocalDate today(Api api) {
        Instant clock = api.status().clock();
        if (clock == null) {
            throw new Failure("the cluster cannot tell the time just now: name the day");
        }
        return LocalDate.ofInstant(clock, ZoneOffset.UTC);
    }
}
