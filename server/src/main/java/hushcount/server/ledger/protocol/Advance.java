package hushcount.server.ledger.protocol;

import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Standing;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.List;

/**
 * What an entry does to a shard's {@link Standing}, before its events are judged. The leader and the copies take the same step
 * through this one class.
 *
 * @param rules days that the shard may not know yet; the first rules given for a day stand
 * @param timeMillis a time in a later minute seals all minutes before it
 * @param splitChild if not 0 and the entry seals, the shard that takes over the upper half of the range
 * @param firstKeptDay earlier days are over by the agreed time, or no copy has them, so their events are late whatever the logged time is
 */
public record Advance(List<DayRules> rules, long timeMillis, int splitChild, int firstKeptDay) {
    /** Leaves the time and the rules as they are. */
    static Advance none(int firstKeptDay) {
        return new Advance(List.of(), 0, 0, firstKeptDay);
    }

    Standing from(Standing before) {
        Standing after = before.after(rules, timeMillis).forgettingBefore(firstKeptDay);
        boolean splits = splitChild != 0
                && after.openMinute() > before.openMinute()
                && !after.children().contains(splitChild);
        return splits ? after.withoutChild(splitChild) : after;
    }

    void writeTo(ByteWriter out) {
        DayRules.writeAll(rules, out);
        out.writeLong(timeMillis).writeVarint(splitChild).writeVarint(firstKeptDay);
    }

    static Advance readFrom(ByteReader in) {
        return new Advance(DayRules.readAll(in), in.readLong(), in.readVarint(), in.readVarint());
    }
}
