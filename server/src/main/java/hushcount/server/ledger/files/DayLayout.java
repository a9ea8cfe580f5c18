package hushcount.server.ledger.files;

import hushcount.privacy.Calibration;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.wire.HashRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which files make up one day at one moment. It never changes, so a reader that holds one needs no lock.
 *
 * @param firstRun the number of the first of the runs, which are numbered in order
 * @param slots in the order of their ranges, which tile the shard's
 */
record DayLayout(Calibration calibration, long firstRun, List<Run> runs, List<SlotFiles> slots) {
    // The tails' bytes over the images'. Longer tails make for fewer checkpoints, but take memory, disk, and time to
    // open.
    private static final double TAIL_SHARE_UNDER_SMALL_CAPS = 1.5;
    private static final double LONGEST_TAIL_SHARE = 0.8;
    private static final double SHORTEST_TAIL_SHARE = 0.12;

    /** Lists are about 0.4 of an image, and tails may take most of what they will grow by. The filter has its room in advance. */
    private static final double LISTS_SHARE = 0.3;

    private static final int SLOTS_A_SMALLEST_RUN = 16;
    private static final int LARGEST_RUN_FACTOR = 3;

    /** Leaves out the runs that no slot lacks. */
    DayLayout {
        long needed = slots.stream().mapToLong(SlotFiles::firstRun).min().orElseThrow();
        runs = List.copyOf(runs.subList((int) (needed - firstRun), runs.size()));
        firstRun = needed;
    }

    static DayLayout empty(Calibration calibration, HashRange range) {
        return new DayLayout(calibration, 0, List.of(), List.of(new SlotFiles(range, null, List.of(), 0, 0, 0)));
    }

    long nextRun() {
        return firstRun + runs.size();
    }

    int usualEffectBytes() {
        return EffectLayout.of(calibration).usualSize();
    }

    List<Run> runsFrom(long number) {
        return runs.subList((int) (number - firstRun), runs.size());
    }

    HashRange range() {
        return new HashRange(
                slots.getFirst().range().first(), slots.getLast().range().last());
    }

    List<HashRange> ranges() {
        return slots.stream().map(SlotFiles::range).toList();
    }

    long tailBytes() {
        return slots.stream().mapToLong(SlotFiles::tailBytes).sum();
    }

    Set<StoredFile> files() {
        return filesOf(runs.stream().map(Run::file), slots);
    }

    static Set<StoredFile> filesOf(Stream<StoredFile> runs, List<SlotFiles> slots) {
        Set<StoredFile> files = new LinkedHashSet<>(runs.toList());
        for (SlotFiles slot : slots) {
            if (slot.image() != null) {
                files.add(slot.image().file());
            }
            slot.idFiles().forEach(ids -> files.add(ids.file()));
        }
        return files;
    }

    /**
     * Goes by the day's tails together, and takes the slot whose tail is the longest for its image. So checkpoints come one
     * at a time and go round the slots, where a limit for each slot would make them all fall due together.
     */
    Optional<SlotFiles> dueForCheckpoint(Limits limits) {
        if (runs.size() > limits.mostRuns()) {
            return slots.stream().min(Comparator.comparingLong(SlotFiles::firstRun));
        }
        return tailBytesBeyond(wantedTailShare(limits), limits) > 0
                ? slots.stream().max(Comparator.comparingDouble(slot -> slot.tailBytes() / (slot.imageBytes() + 1.0)))
                : Optional.empty();
    }

    /** The pending effects that make a run. Many slots make runs larger, since each slot's section costs a read. */
    long runBytes(Limits limits) {
        return (long) limits.runBytes() * Math.clamp(slots.size() / SLOTS_A_SMALLEST_RUN, 1, LARGEST_RUN_FACTOR);
    }

    /** By how much the tails are longer than they may be. Tails that only slow a start hold up no events, and so do not count. */
    long overdueBytes(Limits limits) {
        return tailBytesBeyond(tailShare(limits.tailFactor(), limits.roomToGrow()), limits);
    }

    private long tailBytesBeyond(double share, Limits limits) {
        long imageBytes = slots.stream().mapToLong(SlotFiles::imageBytes).sum();
        return Math.max(0, tailBytes() - Math.max(limits.leastTailBytes(), (long) (imageBytes * share)));
    }

    /** What checkpoints keep the tails at while they have the time. */
    private double wantedTailShare(Limits limits) {
        return Math.min(
                tailShare(limits.tailFactor(), limits.roomToGrow()),
                Math.max(SHORTEST_TAIL_SHARE, limits.quickTailShare()));
    }

    /** False once a heavy day is about a third over; see {@link #tailShare}. */
    boolean hasMemoryToSpare(Limits limits) {
        return tailShare(1, limits.roomToGrow()) >= LONGEST_TAIL_SHARE;
    }

    /**
     * Heavy listeners fill a cluster's memory and disks only at midnight. Until then their tails may use the room that the
     * images will grow into. A node that is full earlier has no such room. Light listeners' state is small at any hour.
     */
    private double tailShare(int factor, double roomToGrow) {
        if (!calibration.hasLargeCaps()) {
            return factor * TAIL_SHARE_UNDER_SMALL_CAPS;
        }
        Pace newest = slots.stream()
                .map(SlotFiles::pace)
                .max(Comparator.comparingInt(Pace::minute))
                .orElseThrow();
        return Math.min(
                factor * LONGEST_TAIL_SHARE,
                SHORTEST_TAIL_SHARE + Math.min(newest.stillToCome(), roomToGrow) * LISTS_SHARE);
    }

    /** About the most effects that a part of the range gets before its next checkpoint. */
    long longestTail(HashRange part, long imageBytes, Limits limits) {
        long leastBytes = Ranges.share(limits.leastTailBytes() + runBytes(limits), part, range());
        // The slot whose turn has come has waited twice as long as the average one.
        return Math.max(leastBytes, (long) (2 * imageBytes * wantedTailShare(limits))) / usualEffectBytes();
    }

    DayLayout withRun(Run run) {
        return new DayLayout(
                calibration,
                firstRun,
                Stream.concat(runs.stream(), Stream.of(run)).toList(),
                slots.stream().map(slot -> slot.withRun(run, nextRun())).toList());
    }

    /** Puts a checkpoint's slots in the place of the one that they came from. A split may have taken a part of it since. */
    DayLayout withCheckpoint(List<SlotFiles> made) {
        List<SlotFiles> next = new ArrayList<>();
        for (SlotFiles slot : slots) {
            List<SlotFiles> successors = within(slot.range(), made);
            next.addAll(
                    successors.isEmpty()
                            ? List.of(slot)
                            : successors.stream().map(this::withLaterRuns).toList());
        }
        return new DayLayout(calibration, firstRun, runs, List.copyOf(next));
    }

    DayLayout with(Calibration risen) {
        return new DayLayout(risen, firstRun, runs, slots);
    }

    DayLayout narrowedTo(HashRange part) {
        return new DayLayout(calibration, firstRun, runs, within(part, slots));
    }

    private SlotFiles withLaterRuns(SlotFiles made) {
        SlotFiles slot = made;
        for (long number = made.firstRun(); number < nextRun(); number++) {
            slot = slot.withRun(runs.get((int) (number - firstRun)), number);
        }
        return slot;
    }

    private static List<SlotFiles> within(HashRange part, List<SlotFiles> slots) {
        return slots.stream()
                .filter(slot -> Ranges.overlap(slot.range(), part))
                .map(slot -> slot.narrowedTo(part))
                .toList();
    }
}
