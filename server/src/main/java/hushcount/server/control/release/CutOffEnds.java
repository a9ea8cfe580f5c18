package hushcount.server.control.release;

import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Day;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A day is cut back when the nodes that had saved its last releases are gone. Its record keeps the digests of the old end, and nodes
 * that return with it hand their files to the shards' holders. This gives the day its end back once every shard is safe there.
 */
public final class CutOffEnds {
    private static final long BETWEEN_QUESTIONS_MILLIS = 5000;

    /** Whether enough of a shard's holders have an archive that reaches a publication. It must not block or fail. */
    public interface Archives {
        CompletableFuture<Boolean> reach(List<String> holders, int shard, Publication end);
    }

    private record Question(Publication end, CompletableFuture<Boolean> isWhole) {}

    private final Archives archives;
    private @Nullable Question asked;
    private long askAtMillis = Long.MIN_VALUE;
    private int turn;

    public CutOffEnds(Archives archives) {
        this.archives = archives;
    }

    /** Notes on each day what an order has cut off it. */
    public static ControllerState note(ControllerState before, ControllerState after) {
        Schedule old = after.schedule();
        List<Day> days = old.days().stream()
                .map(day -> before.view()
                        .newestOf(day.number())
                        .filter(was -> day.closed() && !was.proof().equals(day.closing()))
                        .map(was -> day.withCutOff(was.proof()))
                        .orElse(day))
                .toList();
        return days.equals(old.days()) ? after : after.with(old.withDays(old.firstMinute(), days));
    }

    /** Never blocks. */
    public Optional<ControllerState> bringBack(ControllerState state, long steadyMillis) {
        Question last = asked;
        if (last == null ? steadyMillis < askAtMillis : !last.isWhole().isDone()) {
            return Optional.empty();
        }
        asked = null;
        askAtMillis = steadyMillis + BETWEEN_QUESTIONS_MILLIS;
        List<Publication> ends =
                state.progress().halted() ? List.of() : state.schedule().cutOffEnds();
        if (last == null && !ends.isEmpty()) {
            Publication end = ends.get(Math.floorMod(turn++, ends.size()));
            asked = new Question(end, isWhole(state.topology(), end));
        }
        if (last == null || !last.isWhole().join() || !ends.contains(last.end())) {
            return Optional.empty();
        }
        Publication end = last.end();
        Progress progress = state.progress();
        boolean isNewest = progress.published() == null || progress.published().minute() < end.minute();
        return state.schedule()
                .day(Minutes.day(end.minute()))
                .map(day -> state.with(state.schedule().with(day.closedWith(end))))
                .map(whole -> isNewest ? whole.with(progress.endingAt(end)) : whole);
    }

    /** Readers are then told that those minutes have no release, so they must not come back by themselves. */
    public static ControllerState giveUp(ControllerState state) {
        Schedule old = state.schedule();
        List<Day> days = old.days().stream().map(day -> day.withCutOff(null)).toList();
        return days.equals(old.days()) ? state : state.with(old.withDays(old.firstMinute(), days));
    }

    /** One shard after another, since the usual answer is no. */
    private CompletableFuture<Boolean> isWhole(Topology topology, Publication end) {
        CompletableFuture<Boolean> soFar = CompletableFuture.completedFuture(true);
        for (int next = 0; next < end.counterShards(); next++) {
            int shard = next;
            soFar = soFar.thenCompose(whole -> whole
                    ? archives.reach(topology.counters().get(shard).target(), shard, end)
                    : CompletableFuture.completedFuture(false));
        }
        return soFar;
    }
}
