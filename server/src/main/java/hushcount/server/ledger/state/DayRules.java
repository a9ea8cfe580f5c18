package hushcount.server.ledger.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Rise;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger knows of a day: its plan without the secret.
 *
 * @param counterShards 0 for as many as the cluster was created with, as in stored format 1
 * @param reachesBack whether its lateness holds from its start, also if that takes the horizon back. The day before must have kept
 *     all its ids. False in stored formats 1 and 2.
 * @param catalogue the file of the day's frozen catalogue; null if its keys need none
 * @param wholeDay whether events of this day count in it also beyond the lateness; never below level 6
 */
public record DayRules(
        int day,
        Calibration calibration,
        long latenessMillis,
        long earlinessMillis,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int counterShards,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean reachesBack,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String catalogue,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean wholeDay) {
    public DayRules(
            int day,
            Calibration calibration,
            long latenessMillis,
            long earlinessMillis,
            int counterShards,
            boolean reachesBack) {
        this(day, calibration, latenessMillis, earlinessMillis, counterShards, reachesBack, null, false);
    }

    public DayRules(
            int day,
            Calibration calibration,
            long latenessMillis,
            long earlinessMillis,
            int counterShards,
            boolean reachesBack,
            @Nullable String catalogue) {
        this(day, calibration, latenessMillis, earlinessMillis, counterShards, reachesBack, catalogue, false);
    }

    public DayRules(int day, Calibration calibration, long latenessMillis, long earlinessMillis) {
        this(day, calibration, latenessMillis, earlinessMillis, 0, false);
    }

    public static DayRules of(Day day, Schedule schedule) {
        boolean idsAreKept = schedule.day(day.number() - 1)
                .filter(before -> before.plan().calibration().parameters().keepsIdsAllDay())
                .isPresent();
        return new DayRules(
                day.number(),
                day.ordered(),
                day.lateness().limit().toMillis(),
                day.earliness().toMillis(),
                day.counterShards(),
                idsAreKept,
                day.plan().catalogue(),
                day.lateness().wholeDay() && day.ordered().parameters().keepsIdsAllDay());
    }

    /** Slots cannot hold a day of the first cap rule, whose rollups share the main key's points. */
    public boolean needOlderTables() {
        return !calibration.parameters().versions().rollupsHaveOwnCaps();
    }

    /** Whether these logged rules are the controller's, apart from the rises, which each ledger logs in its own time. */
    public boolean agreeWith(DayRules planned) {
        int shards = counterShards == 0 ? planned.counterShards : counterShards;
        return planned.withRises(List.of())
                .equals(new DayRules(
                        day,
                        calibration.withRises(List.of()),
                        latenessMillis,
                        earlinessMillis,
                        shards,
                        planned.reachesBack,
                        catalogue,
                        wholeDay));
    }

    /**
     * These logged rules, with the rises that the controller has ordered since. The caps of an open minute never change, so an
     * order that comes late takes effect in the next.
     */
    public DayRules following(DayRules planned, int openMinute) {
        List<Rise> rises = calibration.rises();
        for (Rise ordered : planned.calibration.rises()) {
            int passed = Math.max(openMinute - Minutes.firstOf(day), Rise.firstMinuteOf(rises, rises.size()));
            int minute = Math.max(ordered.minute(), passed + 1);
            if (ordered.factor() > Rise.factorOf(rises, rises.size())
                    && minute < Minutes.PER_DAY
                    && agreeWith(planned)) {
                rises = new Rise(minute, ordered.factor()).after(rises);
            }
        }
        return rises.size() == calibration.rises().size() ? this : withRises(rises);
    }

    private DayRules withRises(List<Rise> rises) {
        return new DayRules(
                day,
                calibration.withRises(rises),
                latenessMillis,
                earlinessMillis,
                counterShards,
                reachesBack,
                catalogue,
                wholeDay);
    }

    public static void writeAll(Collection<DayRules> days, ByteWriter out) {
        out.writeVarint(days.size());
        days.forEach(rules -> out.writeBytes(Json.write(rules)));
    }

    public static List<DayRules> readAll(ByteReader in) {
        return Stream.generate(() -> Json.read(in.readBytes(), DayRules.class))
                .limit(in.readCount())
                .toList();
    }
}
