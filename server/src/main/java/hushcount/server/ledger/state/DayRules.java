package hushcount.server.ledger.state;

import hushcount.formats.Json;
import hushcount.privacy.Calibration;
import hushcount.server.view.Day;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** What a ledger knows of a day: its plan without the secret. */
public record DayRules(int day, Calibration calibration, long latenessMillis, long earlinessMillis) {
    public static DayRules of(Day day) {
        return new DayRules(
                day.number(),
                day.plan().calibration(),
                day.lateness().toMillis(),
                day.earliness().toMillis());
    }

    static void writeAll(Collection<DayRules> days, ByteWriter out) {
        out.writeVarint(days.size());
        days.forEach(rules -> out.writeBytes(Json.write(rules)));
    }

    static List<DayRules> readAll(ByteReader in) {
        return Stream.generate(() -> Json.read(in.readBytes(), DayRules.class))
                .limit(in.readCount())
                .toList();
    }
}
