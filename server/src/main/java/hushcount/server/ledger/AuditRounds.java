package hushcount.server.ledger;

import hushcount.formats.Minutes;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.AuditException;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Audits the effects that no checkpoint has come to. Checkpoints fall due by bytes, so without this a quiet shard would never be
 * audited, and each day's last effects would be erased unseen.
 *
 * <p>A <i>round</i> opens a day's slots one at a time, and repacks each in memory, which is the audit. It writes nothing, so it works on
 * a full disk. A day gets a round at intervals while it is open, and a whole one once it has ended. Only {@link #noteEffects} may be
 * called by another thread than the files' upkeep.
 */
final class AuditRounds {
    /** The interval grows with the day's size, so that rounds read no more than this a minute until it reaches its limit. */
    private static final long BYTES_A_MINUTE = 4 << 20;

    private static final int LONGEST_INTERVAL_MINUTES = 360;

    /** Once a day's erasure is due, it waits for this many slots at most, which take a second or two. */
    static final int MOST_OVERDUE_SLOTS = 16;

    private static final class Day {
        /** By slot, as the last round found them. A slot that has had a checkpoint since can wait for the next round. */
        final Map<HashRange, Long> generations = new HashMap<>();

        int lastRoundMinute;
        boolean isInRound;
        long nextHash;
        int overdueSlots;
        /** Its audit failed, or was far from done, when its erasure was due, which is a promise too. The other copies audit it. */
        boolean isGivenUp;
    }

    private final ShardFiles files;
    private final Set<Integer> withNewEffects = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Day> days = new HashMap<>();

    AuditRounds(ShardFiles files) {
        this.files = files;
        withNewEffects.addAll(files.days());
    }

    /** Comes after the files have taken them. */
    void noteEffects(int day) {
        withNewEffects.add(day);
    }

    /** All effects of earlier days have been audited. */
    int firstUnauditedDay() {
        return files.days().stream().filter(this::isUnaudited).findFirst().orElse(Integer.MAX_VALUE);
    }

    /**
     * Audits one slot, and returns false if none is due.
     *
     * @param firstKeptDay earlier days have ended too, whatever the log's time is
     * @throws AuditException if the effects fail
     */
    boolean step(int openMinute, int firstKeptDay) throws IOException {
        try (Reading reading = files.reading()) {
            days.keySet().retainAll(reading.days());
            for (int number : reading.days()) {
                if (!isUnaudited(number)) {
                    continue;
                }
                boolean hasEnded = number < Math.max(firstKeptDay, Minutes.day(openMinute));
                Day day = days.computeIfAbsent(number, _ -> firstSeen(reading.slots(number), openMinute));
                if (day.isInRound) {
                    try {
                        auditNextSlot(reading, number, day, hasEnded);
                        day.isGivenUp = number < firstKeptDay && ++day.overdueSlots >= MOST_OVERDUE_SLOTS;
                    } catch (IOException | RuntimeException | OutOfMemoryError e) {
                        day.isGivenUp = number < firstKeptDay;
                        throw e;
                    }
                    return true;
                }
                if (hasEnded || openMinute - day.lastRoundMinute >= intervalMinutes(reading.slots(number))) {
                    // The round's readings are taken after this, so they have all the effects that were noted.
                    withNewEffects.remove(number);
                    day.isInRound = true;
                    day.nextHash = 0;
                    day.lastRoundMinute = openMinute;
                    return true;
                }
            }
            return false;
        }
    }

    private boolean isUnaudited(int number) {
        Day day = days.get(number);
        boolean hasNewEffects = withNewEffects.contains(number);
        return day == null ? hasNewEffects : !day.isGivenUp && (hasNewEffects || day.isInRound);
    }

    private static Day firstSeen(List<SlotInfo> slots, int openMinute) {
        Day day = new Day();
        day.lastRoundMinute = openMinute;
        slots.forEach(slot -> day.generations.put(slot.range(), slot.generation()));
        return day;
    }

    private static int intervalMinutes(List<SlotInfo> slots) {
        return Math.clamp(SlotInfo.bytesOf(slots) / BYTES_A_MINUTE, 1, LONGEST_INTERVAL_MINUTES);
    }

    /** Goes by hashes, since checkpoints and splits may cut the slots anew between two steps. */
    private void auditNextSlot(Reading reading, int number, Day day, boolean hasEnded) throws IOException {
        List<SlotInfo> slots = reading.slots(number);
        Optional<SlotInfo> next = slots.stream()
                .filter(slot -> Long.compareUnsigned(slot.range().last(), day.nextHash) >= 0)
                .findFirst();
        if (next.isPresent()) {
            HashRange range = next.get().range();
            Long generation = next.get().generation();
            if (hasEnded || generation.equals(day.generations.get(range))) {
                reading.audit(number, range);
            } else {
                withNewEffects.add(number);
            }
            day.generations.put(range, generation);
            day.nextHash = range.last() + 1;
        }
        day.isInRound = next.isPresent() && !next.get().equals(slots.getLast());
    }
}
