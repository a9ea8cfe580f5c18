package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.rules;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.protocol.Committed;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.Replica;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.view.Origin;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A leader's machine without Raft. */
final class LoneMachine implements VerdictContract.Shard {
    final LedgerMachine machine;
    /** Of the thread that applied the entries. */
    final AtomicInteger highestPriority = new AtomicInteger();

    volatile boolean hasTooMuchUnwritten;
    volatile boolean isBusyWithLeads;

    private final JudgingThreads threads = new JudgingThreads(Environment.SYSTEM);
    private final Proposer.Log log;

    /** @param outbox gets the chunks that a follower makes of the same entries */
    LoneMachine(Path directory, Origin origin, Consumer<Chunk> outbox) {

        var surroundings = stub(LedgerMachine.Surroundings.class, (_, method, _) -> {
            if (method.getName().equals("allowanceAhead")) {
                return Long.MAX_VALUE;
            }
            if (method.getName().equals("isBusyWithLeads")) {
                return isBusyWithLeads;
            }
            return method.getReturnType() == boolean.class ? hasTooMuchUnwritten : null;
        });
        var leader = new LedgerMachine(new LedgerMachine.Setting(
                Environment.SYSTEM, GENESIS, origin, 1, directory, surroundings, threads, LedgerLimits.DEFAULT));
        machine = leader;
        try {
            leader.reset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        leader.allow(1 << 30);
        Committed follower = Committed.empty(GENESIS, origin, origin.shards().getFirst());
        log = leader.logOn(stub(Replica.class, (_, _, proposal) -> {
            byte[] entry = (byte[]) proposal[0];
            follower.apply(JudgedEntry.decode(entry)).orElseThrow().chunks().forEach(outbox);
            // As Raft ranks a follower's thread for each entry.
            Urgency.BULK.adopt();
            byte[] answer = leader.apply(0, entry);
            highestPriority.accumulateAndGet(Thread.currentThread().getPriority(), Math::max);
            return CompletableFuture.completedFuture(answer);
        }));
    }

    @Override
    public List<Verdicts> apply(Entry entry) {
        List<DayRules> news = entry.rules().stream()
                .filter(rules -> standing().rulesOf(rules.day()).isEmpty())
                .toList();
        return log.add(new Entry(news, entry.timeMillis(), entry.splitChild(), entry.batches(), OptionalLong.of(0)))
                .join();
    }

    @Override
    public Standing standing() {
        return machine.standing();
    }

    @Override
    public void close() {
        try (threads) {
            machine.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
