package hushcount.server.ledger.protocol;

import hushcount.server.ledger.protocol.DaySlots.Held;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The open slots that a split takes from a parent, on their way to the same node's copy of the child. They hold exactly the effects of the
 * entries before the split, as the child's first state does. One thread owns them at a time.
 */
public final class SplitSlots implements AutoCloseable {
    private final SortedMap<Integer, List<Held>> days = new TreeMap<>();

    /** Frees those that no child has taken. */
    @Override
    public void close() {
        days.values()
                .forEach(slots ->
                        slots.forEach(held -> Objects.requireNonNull(held.slot).close()));
        days.clear();
    }

    void add(int day, Held open) {
        days.computeIfAbsent(day, _ -> new ArrayList<>()).add(open);
    }

    List<Held> take(int day) {
        return Objects.requireNonNullElse(days.remove(day), List.of());
    }
}
