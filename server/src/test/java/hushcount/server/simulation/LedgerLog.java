package hushcount.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.cluster.LedgerShard;
import hushcount.server.cluster.View;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Ledger;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** What Raft gives a ledger shard: one order of entries. The first replica to apply an entry fixes its outcome. */
final class LedgerLog {
    private record Logged(Entry entry, List<Event> events) {}

    private record Outcome(String verdicts, Cursor end) {}

    final int shard;
    /** A split's first state; empty for a shard of the origin. */
    final List<byte[]> seed;

    List<String> members;

    private final List<Logged> entries = new ArrayList<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private long timeMillis;

    LedgerLog(int shard, List<String> members, List<byte[]> seed, long timeMillis) {
        this.shard = shard;
        this.members = members;
        this.seed = seed;
        this.timeMillis = timeMillis;
    }

    /** A leader's proposal, as the act of committing it. */
    Runnable propose(View view, long clockMillis, List<Event> events, Stamp stamp) {
        List<DayRules> rules = view.schedule().days().stream()
                .filter(day -> !day.closed())
                .map(DayRules::of)
                .toList();
        int child = view.topology().ledger(shard).map(LedgerShard::splitChild).orElse(0);
        Entry entry = new Entry(
                rules,
                clockMillis,
                child,
                events.isEmpty() ? List.of() : List.of(Fixtures.batch(Fixtures.FIELDS, events, stamp)));
        return () -> entries.add(new Logged(entry, events));
    }

    int size() {
        return entries.size();
    }

    byte[] encoded(int index) {
        return entries.get(index).entry().encode();
    }

    long timeMillis() {
        return timeMillis;
    }

    Ledger.Effects apply(int index, Ledger ledger, Oracle oracle, int firstUnpublished) {
        Logged logged = entries.get(index);
        Entry entry = logged.entry();
        Ledger.Effects effects = ledger.apply(entry);
        Outcome outcome = new Outcome(HexFormat.of().formatHex(Entry.encodeAnswer(effects.verdicts())), ledger.end());
        if (index < outcomes.size()) {
            assertThat(outcome)
                    .as("replicas of ledger %d agree on entry %d", shard, index)
                    .isEqualTo(outcomes.get(index));
            return effects;
        }
        outcomes.add(outcome);
        timeMillis = Math.max(timeMillis, entry.timeMillis());
        for (int event = 0; event < logged.events().size(); event++) {
            Verdicts verdicts = effects.verdicts().getFirst();
            Verdict verdict = verdicts.verdict(event);
            oracle.tried(logged.events().get(event), entry.batches().getFirst().stamp(), verdict);
            oracle.judged(
                    logged.events().get(event),
                    verdict,
                    verdict.acknowledged() ? verdicts.minute(event) : 0,
                    timeMillis,
                    firstUnpublished);
        }
        return effects;
    }
}
