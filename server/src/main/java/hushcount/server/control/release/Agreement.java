package hushcount.server.control.release;

import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Placement;
import hushcount.server.view.Publication;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Decides from the counters' reports which minute may be published. */
public final class Agreement {
    /** A copy's account of a minute. */
    public record Claim(long digest, long history, long sum) {}

    /** How the counter shards' claims for a minute compare with each other and with the ledgers. */
    public enum Comparison {
        MIXED_HISTORIES,
        LEDGERS_UNREPORTED,
        ROWS_DIFFER,
        SOUND
    }

    private Agreement() {}

    /**
     * The furthest minute of the open day up to which every shard has agreeing copies, all from one ledger history, that
     * have counted just the rows that the ledgers made, and closed each minute under its present seed.
     */
    static Optional<Publication> next(ControllerState state, NodeReports nodeReports) {
        int first = state.progress().nextMinute();
        int last = Math.min(
                Minutes.lastOf(Minutes.day(first)), first + state.progress().mostMinutesAtOnce() - 1);
        Optional<Publication> furthest = Optional.empty();
        for (int minute = first; minute <= last; minute++) {
            List<Claim> claims = ofAllShards(state, nodeReports, minute);
            if (claims.isEmpty() || compare(state, nodeReports, claims, minute) != Comparison.SOUND) {
                break;
            }
            furthest = Optional.of(
                    new Publication(minute, claims.stream().map(Claim::digest).toList()));
        }
        return furthest;
    }

    /** Each counter shard's agreed claim; none unless all have one. */
    public static List<Claim> ofAllShards(ControllerState state, NodeReports nodeReports, int minute) {
        Topology topology = state.topology();
        List<Claim> claims = new ArrayList<>();
        for (int shard = 0, shards = state.view().openCounterShards(); shard < shards; shard++) {
            Optional<Claim> claim = agreed(nodeReports.counterCopies(topology, shard), quorum(topology, shard), minute);
            if (claim.isEmpty()) {
                return List.of();
            }
            claims.add(claim.get());
        }
        return claims;
    }

    /** The history of a minute on which all shards agree. */
    static long historyOf(Topology topology, NodeReports nodeReports, int minute) {
        return agreed(nodeReports.counterCopies(topology, 0), quorum(topology, 0), minute)
                .orElseThrow()
                .history();
    }

    /** Whether a quorum of a shard's copies have a publication on disk. */
    public static boolean isSaved(Topology topology, NodeReports nodeReports, Publication agreed, int shard) {
        List<CounterCopy> savers = nodeReports.counterCopies(topology, shard).stream()
                .filter(copy -> copy.durableMinute() >= agreed.minute())
                .toList();
        return claims(savers, agreed.minute()).stream()
                        .filter(claim -> claim.digest() == agreed.digests().get(shard))
                        .count()
                >= quorum(topology, shard);
    }

    /** Judges the claims of {@link #ofAllShards}. */
    public static Comparison compare(ControllerState state, NodeReports nodeReports, List<Claim> claims, int minute) {
        if (claims.stream().map(Claim::history).distinct().count() > 1) {
            return Comparison.MIXED_HISTORIES;
        }
        OptionalLong made = new LedgerSums(state.topology(), nodeReports).of(minute);
        if (made.isEmpty()) {
            return Comparison.LEDGERS_UNREPORTED;
        }
        long counted = sumOfRows(claims, state.progress().salting().seedOf(minute));
        return made.getAsLong() == counted ? Comparison.SOUND : Comparison.ROWS_DIFFER;
    }

    /** Whether the rows only seem to differ, since some shards have yet to close the minute again under its present seed. */
    public static boolean differOnlyBySeed(
            ControllerState state, NodeReports nodeReports, List<Claim> claims, int minute, long replacedSeed) {
        long seed = state.progress().salting().seedOf(minute);
        long excess = sumOfRows(claims, seed)
                - new LedgerSums(state.topology(), nodeReports).of(minute).orElseThrow();
        return IntStream.rangeClosed(1, claims.size()).anyMatch(behind -> excess == behind * (replacedSeed - seed));
    }

    /** The same for the claims of one shard's copies, which agree on the rows if they do so once all have the present seed. */
    public static boolean copiesDifferOnlyBySeed(List<Claim> claims, long seed, long replacedSeed) {
        List<Claim> distinct = claims.stream().distinct().toList();
        if (distinct.size() != 2) {
            return false;
        }
        long excess = distinct.getFirst().sum() - distinct.getLast().sum();
        return excess == replacedSeed - seed || excess == seed - replacedSeed;
    }

    /** Each shard's sum includes the seed that it used, so it is far off if that has been replaced. */
    private static long sumOfRows(List<Claim> claims, long seed) {
        return claims.stream().mapToLong(claim -> claim.sum() - seed).sum();
    }

    /** Two copies must agree, unless the cluster has one node. */
    public static int quorum(Topology topology, int shard) {
        Placement placement = topology.counters().get(shard);
        return Math.min(
                2, Math.min(placement.members().size(), placement.target().size()));
    }

    public static List<Claim> claims(List<CounterCopy> copies, int minute) {
        List<Claim> claims = new ArrayList<>();
        for (CounterCopy copy : copies) {
            int index = minute - copy.firstMinute();
            if (index >= 0 && index < copy.digests().size()) {
                claims.add(new Claim(
                        copy.digests().get(index),
                        copy.histories().get(index),
                        copy.sums().get(index)));
            }
        }
        return claims;
    }

    public static Optional<Claim> agreed(List<CounterCopy> copies, int quorum, int minute) {
        List<Claim> claims = claims(copies, minute);
        List<Claim> backed = claims.stream()
                .filter(claim -> Collections.frequency(claims, claim) >= quorum)
                .distinct()
                .toList();
        return backed.size() == 1 ? Optional.of(backed.getFirst()) : Optional.empty();
    }

    /**
     * The minute up to which ledgers may drop their rows. A copy that is gone, broken or stuck does not hold it back, as long
     * as a quorum of others have the rows on disk; such a copy will be rebuilt from them.
     */
    public static int durableMinute(ControllerState state, NodeReports nodeReports) {
        Topology topology = state.topology();
        int known = state.progress().durableMinute();
        int durable = state.progress().nextMinute() - 1;
        for (int shard = 0; shard < topology.counters().size(); shard++) {
            List<String> awaited = awaitedSavers(topology, shard, nodeReports);
            List<CounterCopy> copies = nodeReports.counterCopies(topology, shard, awaited);
            List<CounterCopy> sound =
                    copies.stream().filter(copy -> copy.trouble() == null).toList();
            if (copies.size() < awaited.size() || sound.size() < quorum(topology, shard)) {
                return known;
            }
            for (CounterCopy copy : sound) {
                durable = Math.min(durable, copy.durableMinute());
            }
        }
        return Math.max(known, durable);
    }

    private static List<String> awaitedSavers(Topology topology, int shard, NodeReports nodeReports) {
        return topology.counters().get(shard).holders().stream()
                .filter(node -> !nodeReports.savesNothing(node, shard))
                .toList();
    }

    /** Whether some counter shard has the newest release on no disk yet, and a copy is, or may be, on its way there. */
    public static boolean isSaving(ControllerState state, NodeReports nodeReports) {
        Topology topology = state.topology();
        Publication published = state.progress().published();
        if (published == null || published.minute() < topology.origin().firstMinute()) {
            return false;
        }
        boolean canReplay = topology.ledgers().stream()
                .allMatch(shard -> nodeReports.mayBeStarting(shard)
                        || nodeReports.copiesOf(shard).stream()
                                .anyMatch(copy -> copy.sealedMinute() >= published.minute()));
        return IntStream.range(0, topology.counters().size()).anyMatch(shard -> {
            List<CounterCopy> copies = nodeReports.counterCopies(topology, shard);
            return copies.stream().noneMatch(copy -> copy.durableMinute() >= published.minute())
                    && (topology.counters().get(shard).holders().stream()
                                    .anyMatch(
                                            node -> nodeReports.isAwaited(node) || isLoading(node, shard, nodeReports))
                            || copies.stream()
                                    .anyMatch(copy -> copy.trouble() == null && (copy.current() || canReplay)));
        });
    }

    /** A copy follows no origin until it has read its checkpoint, and so shows nothing of what it holds. */
    private static boolean isLoading(String node, int shard, NodeReports nodeReports) {
        return !nodeReports.gone(node)
                && nodeReports
                        .counter(node, shard)
                        .filter(copy -> copy.origin() == 0 && copy.trouble() == null)
                        .isPresent();
    }
}
