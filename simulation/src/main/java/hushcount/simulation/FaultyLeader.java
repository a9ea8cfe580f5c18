package hushcount.simulation;

import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.UnaryOperator;

/** Spoils the next entry with events that any ledger's leader proposes, as a bug in its judging might. */
final class FaultyLeader implements UnaryOperator<byte[]> {
    private static final long CONTROLLER_GROUP = 0;

    private final boolean withEffects;
    private boolean hasStruck;

    /** @param withEffects whether the events' effects are logged twice too, so that only the audit of the caps can tell */
    FaultyLeader(boolean withEffects) {
        this.withEffects = withEffects;
    }

    /** A host whose ledgers' proposals pass through {@link World#ledgerProposals}. */
    static RaftHost plantedIn(RaftHost host, World world) {
        return intercept(RaftHost.class, (_, method, arguments) -> {
            Object answer = call(host, method, arguments);
            boolean opensLedger = method.getName().equals("open") && (long) arguments[0] != CONTROLLER_GROUP;
            return opensLedger ? plantedIn((Replica) answer, world) : answer;
        });
    }

    private static Replica plantedIn(Replica replica, World world) {
        return intercept(
                Replica.class,
                (_, method, arguments) -> method.getName().equals("propose")
                        ? replica.propose(world.ledgerProposals.apply((byte[]) arguments[0]))
                        : call(replica, method, arguments));
    }

    private static <T> T intercept(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }

    @Override
    public byte[] apply(byte[] proposed) {
        JudgedEntry entry = JudgedEntry.decode(proposed);
        if (hasStruck || entry.days().size() != 1) {
            return proposed;
        }
        hasStruck = true;
        JudgedEntry.DayPart part = entry.days().getFirst();
        Effects effects = withEffects ? part.effects() : new Effects(proposed, 0, 0);
        var again = new JudgedEntry.DayPart(part.day(), part.rows(), effects);
        return new JudgedEntry(entry.position(), entry.advance(), entry.stamps(), List.of(part, again)).encode();
    }
}
