package hushcount.server.ledger;

import hushcount.formats.Minutes;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.AuditException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Audits a day's caps between a minute's seal and its release. A release needs some copy's report of the seal, and a copy reports
 * none from {@link #firstUnauditedMinute} on. An audit reads all of the day's listeners, so a day that has outgrown a limit is left to
 * the {@link AuditRounds}. Thread-safe, but only one thread may call {@link #catchUp}.
 */
final class SealAudit {
    private final ShardFiles files;
    private final long mostBytes;

    // By day, the first minute in which its unaudited effects can count.
    private final Map<Integer, Integer> waiting = new HashMap<>();
    private final Map<Integer, Integer> underWay = new HashMap<>();

    SealAudit(ShardFiles files, long mostBytes) {
        this.files = files;
        this.mostBytes = mostBytes;
        files.days().forEach(day -> noteEffects(day, 0));
    }

    /** Comes after the files have taken them, and before the next seal is shown. */
    synchronized void noteEffects(int day, int openMinute) {
        waiting.putIfAbsent(day, Math.max(openMinute, Minutes.firstOf(day)));
    }

    /** Of the minutes from that one on. */
    synchronized int firstUnauditedMinute(int fromMinute) {
        return Stream.of(waiting, underWay)
                .flatMap(days -> days.values().stream())
                .filter(minute -> Minutes.day(minute) >= Minutes.day(fromMinute))
                .mapToInt(minute -> Math.max(minute, fromMinute))
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /**
     * Audits the days of the sealed minutes from that one on, and returns whether any waited for it.
     *
     * @throws AuditException if the effects fail
     */
    boolean catchUp(int fromMinute, int openMinute) throws IOException {
        List<Integer> days = begin(fromMinute, openMinute);
        for (int day : days) {
            // Taken after the beginning, so it has all the effects that were noted until then.
            try (Reading reading = files.reading()) {
                List<SlotInfo> slots = reading.slots(day);
                if (SlotInfo.bytesOf(slots) <= mostBytes) {
                    for (SlotInfo slot : slots) {
                        reading.audit(day, slot.range());
                    }
                }
            }
            finish(day);
        }
        return !days.isEmpty();
    }

    private synchronized List<Integer> begin(int fromMinute, int openMinute) {
        if (firstUnauditedMinute(fromMinute) >= openMinute) {
            return List.of();
        }
        waiting.forEach(underWay::putIfAbsent);
        waiting.clear();
        underWay.keySet().removeIf(day -> day < Minutes.day(fromMinute));
        return List.copyOf(underWay.keySet());
    }

    private synchronized void finish(int day) {
        underWay.remove(day);
    }
}
