package hushcount.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.server.identity.Sha256;
import hushcount.server.view.Topology;
import java.util.TreeSet;

/**
 * What a node has found of the closed days' tables of prices.
 *
 * @param holders as from {@link #holdersIn}: it has read every table since these nodes became the holders. Empty until then.
 * @param lackedDays those whose table was missing or damaged when it last looked
 */
public record PriceCheck(String holders, DayRuns lackedDays) {
    /** A fingerprint that changes when a draining node has given up its last shard. Nodes hear of a drain in no other way. */
    public static String holdersIn(Topology topology) {
        return Sha256.of(UTF_8.encode(new TreeSet<>(topology.holders()).toString()));
    }
}
