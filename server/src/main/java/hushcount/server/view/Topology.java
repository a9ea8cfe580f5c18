package hushcount.server.view;

import hushcount.server.identity.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who holds what, and who may ask.
 *
 * @param ledgers in the order of their ranges, which tile the hash space
 * @param counters by counter shard. The list only grows, and {@link Day#counterShards} says how much of it a day uses.
 */
public record Topology(
        long version,
        Roster roster,
        Origin origin,
        List<LedgerShard> ledgers,
        List<Placement> counters,
        List<Token> tokens) {
    public Optional<LedgerShard> ledger(int id) {
        return ledgers.stream().filter(shard -> shard.id() == id).findFirst();
    }

    /** The other members of the Raft groups that a node is in. */
    public Stream<String> peersOf(String node) {
        return Stream.concat(Stream.of(roster.controller()), ledgers.stream().map(LedgerShard::placement))
                .map(Placement::members)
                .filter(members -> members.contains(node))
                .flatMap(List::stream)
                .filter(member -> !member.equals(node))
                .distinct();
    }

    /** The next version, as are the three below. */
    public Topology with(Roster changed) {
        return new Topology(version + 1, changed, origin, ledgers, counters, tokens);
    }

    public Topology withLedgers(List<LedgerShard> changed) {
        return new Topology(version + 1, roster, origin, changed, counters, tokens);
    }

    public Topology withCounters(List<Placement> changed) {
        return new Topology(version + 1, roster, origin, ledgers, changed, tokens);
    }

    public Topology withTokens(List<Token> changed) {
        return new Topology(version + 1, roster, origin, ledgers, counters, changed);
    }

    /** The nodes that have a copy of anything, or are getting one. */
    public Set<String> holders() {
        return Stream.of(
                        ledgers.stream().map(LedgerShard::placement), counters.stream(), Stream.of(roster.controller()))
                .flatMap(placements -> placements)
                .flatMap(placement -> placement.holders().stream())
                .collect(Collectors.toSet());
    }

    /** Whether another node than those has a ledger. One that is dead or drained soon has none. */
    public boolean hasLedgersBeyond(Placement placement) {
        return !ledgers.stream()
                .flatMap(shard -> shard.placement().members().stream())
                .allMatch(placement.members()::contains);
    }

    /** The nodes that take or give up a copy of a ledger, and the leaders that send one. */
    public Set<String> copyingNodes() {
        return ledgers.stream()
                .map(LedgerShard::placement)
                .filter(Placement::moving)
                .flatMap(move -> Stream.of(
                        move.arriving(), move.leaving(), move.members().subList(0, 1)))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }

    /** It may have expired. */
    public Optional<Token> token(String secret) {
        return Token.find(tokens, secret);
    }

    /** The serial of the newest rescue of any of these ledgers; 0 if there was none. */
    public long newestRescue() {
        long newest = 0;
        for (LedgerShard ledger : ledgers) {
            newest = Math.max(newest, ledger.lastRescue());
        }
        return newest;
    }
}
