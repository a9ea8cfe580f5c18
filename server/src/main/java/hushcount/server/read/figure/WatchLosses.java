package hushcount.server.read.figure;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.privacy.estimate.DelayedEvents;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which watched keys lack a backlog. The watch list drops the events that arrive after a watch has ended, so unlike other keys'
 * delayed events they are in no later figure. A figure that reaches the watch's end lacks them if many events left the watch.
 */
public final class WatchLosses {
    /** With its period, and its places in the lists and maps. */
    private static final int BYTES_PER_WINDOW = 400;

    /** Whether a key's total and its change lack a backlog. */
    public record Loss(boolean ofTotal, boolean ofChange) {
        static final Loss NONE = new Loss(false, false);
    }

    /** A figure's part of a watch, which ends with it, as the releases up to a minute tell of it. */
    private record Window(int first, int last, int asOf) {}

    private final Set<Integer> watchLists = new HashSet<>();
    private final Set<Window> lacking = new HashSet<>();

    /**
     * Reads all that it needs, and leaves it to the caller to finish the look-up.
     *
     * @param shown a release whose day gives the keys their encoding
     */
    public WatchLosses(SteadyLookUp lookUp, Room room, List<Stop> stops, Release shown, List<byte[]> keys) {
        for (int index = 0; index < shown.parameters().keys().size(); index++) {
            if (shown.parameters().keys().get(index).rule().publishing() == Publishing.WATCHED) {
                watchLists.add(index);
            }
        }
        if (watchLists.isEmpty()) {
            return;
        }
        List<Integer> starts =
                keys.stream().flatMap(key -> startOf(key).stream()).distinct().toList();
        List<Window> windows = new ArrayList<>();
        List<Stop> periods = new ArrayList<>();
        for (Stop stop : stops) {
            starts.stream()
                    .flatMap(start -> Stream.concat(ofTotal(stop, start).stream(), ofChange(stop, start).stream()))
                    .distinct()
                    .forEach(window -> Period.ofDelays(stop.release().view(), window.first, window.last, window.asOf)
                            .ifPresent(period -> {
                                room.reserve(BYTES_PER_WINDOW);
                                windows.add(window);
                                periods.add(new Stop(period));
                            }));
        }
        whereManyLeft(new GroupDelays(lookUp, room, periods, shown)).stream()
                .mapToObj(windows::get)
                .forEach(lacking::add);
        room.reuse((long) BYTES_PER_WINDOW * (windows.size() - lacking.size()));
    }

    /** Of everyone or of any group, since the watch list has no groups. By the periods' positions. */
    private static BitSet whereManyLeft(GroupDelays delays) {
        BitSet found = new BitSet();
        BitSet inDoubt = new BitSet();
        delays.read(List.of(GroupDelays.EVERYONE), (window, byGroup) -> {
            DelayedEvents everyones = byGroup.getFirst();
            found.set(window, everyones.haveManyLeft());
            inDoubt.set(window, !everyones.haveManyLeft() && everyones.mayBeManyOfAGroup());
        });
        found.or(delays.whereAnyGroup(inDoubt, DelayedEvents::haveManyLeft));
        return found;
    }

    public Loss of(Stop stop, byte[] key) {
        return lacking.isEmpty()
                ? Loss.NONE
                : startOf(key)
                        .map(start -> new Loss(
                                ofTotal(stop, start).filter(lacking::contains).isPresent(),
                                ofChange(stop, start).filter(lacking::contains).isPresent()))
                        .orElse(Loss.NONE);
    }

    /** The first minute of a key's watch; empty for a key of another rollup. */
    private Optional<Integer> startOf(byte[] key) {
        return watchLists.contains(KeyCodec.keyIndex(key, 0))
                ? WatchList.minuteOf(KeyCodec.decode(key).getLast()).stream()
                        // Once a day's catalogue is gone, a look-up may name any time at all.
                        .mapToObj(minute -> Math.clamp(minute, 0, Integer.MAX_VALUE - WatchList.MINUTES))
                        .findFirst()
                : Optional.empty();
    }

    private static Optional<Window> ofTotal(Stop stop, int start) {
        int minute = stop.release().minute();
        return windowWithin(Minutes.firstOf(Minutes.day(minute)), minute, start, stop.watchesAsOf());
    }

    private static Optional<Window> ofChange(Stop stop, int start) {
        Period period = stop.period();
        return period == null
                ? Optional.empty()
                : windowWithin(period.firstMinute(), stop.release().minute(), start, period.delaysAsOf());
    }

    private static Optional<Window> windowWithin(int first, int last, int start, int asOf) {
        int end = start + WatchList.MINUTES - 1;
        return first <= end && end <= last && end < asOf
                ? Optional.of(new Window(Math.max(first, start), end, asOf))
                : Optional.empty();
    }
}
