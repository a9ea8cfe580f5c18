package hushcount.bench.day;

import hushcount.bench.Latest;
import hushcount.bench.fleet.Nodes;
import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "await",
        description = "Returns when the next fault may strike: an hour of the run has begun, and the cluster has"
                + " recovered from the last.")
final class DayAwait implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofMillis(200);

    @Parameters(description = "The hour, counted from the first midnight.")
    private int hour;

    @Mixin
    private Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        Nodes nodes = new Nodes(connection, Role.OPERATOR, 0);
        Instant time = DayLoad.MIDNIGHT.plus(Duration.ofHours(hour));
        while (!Latest.hasReached(nodes.ask(Latest::ask), time) || !isWhole(nodes.ask(api -> api.get("/v1/status")))) {
            Deadline.sleep(PAUSE);
        }
        System.err.println("whole at "
                + nodes.ask(Latest::ask).require().required("minute").asString());
        return 0;
    }

    /** A node that was destroyed stays a member, but holds nothing once its copies are rebuilt. */
    private static boolean isWhole(Api.Response answer) {
        JsonNode status = answer.require();
        return status.required("moving_shards").asInt() == 0
                && status.required("leaderless_shards").asInt() == 0
                && status.required("nodes")
                        .valueStream()
                        .allMatch(node -> node.required("state").asString().equals("up")
                                || node.required("ledger_copies").asInt()
                                                + node.required("counter_copies")
                                                        .asInt()
                                        == 0);
    }
}
