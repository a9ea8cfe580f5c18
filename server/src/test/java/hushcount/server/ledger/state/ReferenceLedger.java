package hushcount.server.ledger.state;

import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The ledgers' rules in the plainest form: one shard, exact keys, and maps. */
public final class ReferenceLedger {
    public record Ruling(Verdict verdict, int minute) {}

    /** What an event would be told, and whether it would be counted, tallied or noted. */
    public record Forecast(Ruling ruling, boolean changes) {}

    private record Id(int user, long id) {}

    private record Holder(int day, int user, String key) {}

    /** By minute, then by key. */
    public final Map<Integer, Map<String, Long>> counts = new HashMap<>();

    private final Map<Integer, DayRules> rules = new HashMap<>();
    private final Map<Id, Integer> counted = new HashMap<>();
    private final Map<Holder, long[]> listenerStates = new HashMap<>();
    private final Map<Holder, Integer> keyStates = new HashMap<>();
    private final Map<Holder, Integer> talliedAsCapped = new HashMap<>();
    private final long startMillis;
    private long time;
    private long horizon;
    private boolean wouldChange;
    private int notingKeys = -1;

    public ReferenceLedger(long startMillis) {
        this.startMillis = startMillis;
    }

    /** For the older judge, whose days all came before the refused listeners. */
    public ReferenceLedger withoutNotes() {
        notingKeys = 0;
        return this;
    }

    public Map<Integer, Map<String, Long>> counts() {
        return counts;
    }

    /** As a copy does that erases by its clock. */
    public void forgetBefore(int day) {
        horizon = Math.max(horizon, Minutes.startMillis(Minutes.firstOf(day)));
        advance(List.of(), time);
    }

    public void advance(List<DayRules> news, long timeMillis) {
        news.forEach(day -> rules.merge(day.day(), day, (known, _) -> known.following(day, Minutes.of(time))));
        time = Math.max(time, timeMillis);
        DayRules today = rules.get(Minutes.day(Minutes.of(time)));
        if (today != null) {
            horizon = Math.max(horizon, time - today.latenessMillis());
        }
        counted.values().removeIf(this::isForgotten);
        talliedAsCapped.values().removeIf(this::isForgotten);
    }

    private boolean isForgotten(int minute) {
        int day = Minutes.day(minute);
        boolean expires = !rules.get(day).calibration().parameters().keepsIdsAllDay();
        return Minutes.startMillis((expires ? minute : Minutes.lastOf(day)) + 1) <= horizon;
    }

    /** Changes nothing. */
    public Forecast forecast(Event event, List<String> fields) {
        Ruling ruling = judge(event, fields, false);
        return new Forecast(ruling, wouldChange);
    }

    public Ruling judge(Event event, List<String> fields) {
        return judge(event, fields, true);
    }

    private Ruling judge(Event event, List<String> fields, boolean keeps) {
        wouldChange = false;
        DayRules today = rules.get(Minutes.day(Minutes.of(time)));
        if (today == null || time < startMillis) {
            return new Ruling(Verdict.RETRY, 0);
        }
        Integer before = counted.get(new Id(event.user(), event.id()));
        if (before != null) {
            return new Ruling(Verdict.DUPLICATE, before);
        }
        boolean isOfOpenDay = Minutes.day(Minutes.of(event.timeMillis())) == today.day()
                && Minutes.day(Minutes.of(horizon)) <= today.day();
        if (event.timeMillis() < horizon && !(today.wholeDay() && isOfOpenDay)) {
            return new Ruling(Verdict.LATE, 0);
        }
        if (event.timeMillis() > time + today.earlinessMillis()) {
            return new Ruling(Verdict.EARLY, 0);
        }
        int minute = Minutes.of(Math.max(time, event.timeMillis()));
        DayRules day = rules.get(Minutes.day(minute));
        if (day == null || !fields.containsAll(day.calibration().parameters().fields())) {
            return new Ruling(Verdict.RETRY, 0);
        }
        return charge(event, day, minute, keeps);
    }

    private Ruling charge(Event event, DayRules day, int minute, boolean keeps) {
        Admission admission = new Admission(day.calibration());
        List<Holder> keys = day.calibration().parameters().keys().stream()
                .map(key -> new Holder(day.day(), event.user(), name(key.fields(), event)))
                .toList();
        long[] states = listenerStates.computeIfAbsent(
                new Holder(day.day(), event.user(), ""), _ -> new long[admission.capStates.length]);
        Arrays.setAll(admission.capStates, index -> states[index]);
        Arrays.setAll(admission.keyStates, index -> keyStates.getOrDefault(keys.get(index), 0));
        byte[] mainKey = KeyCodec.encode(
                0,
                day.calibration().parameters().keys().getFirst().fields().stream()
                        .map(event::valueOf)
                        .toList());
        admission.preferred = day.calibration().preferences().contains(mainKey, 0, mainKey.length);
        Admission.Sink sink = new Admission.Sink() {
            @Override
            public void tally(int keyIndex, int tier) {
                addTally(event, day, minute, keyIndex, tier, admission.preferred);
            }

            @Override
            public void reach(int level) {
                count(minute, Activity.KEY_INDEX + ":" + level);
            }

            @Override
            public void sampleDelay() {
                addDelay(event, day, minute);
            }
        };
        int ofDay = Minutes.ofDay(minute);
        CapRule.Fit fit = admission.fit(ofDay, Minutes.of(event.timeMillis()) - Minutes.firstOf(day.day()), event.id());
        boolean fits = fit == CapRule.Fit.FITS;
        if (!keeps) {
            wouldChange = fits
                    || admission.dueNotes(notingKeys, event.id()) != 0
                    || (admission.samplesRefusal(ofDay, event.id())
                            && !talliedAsCapped.containsKey(new Holder(day.day(), event.user(), "" + event.id())));
            return fits ? new Ruling(Verdict.COUNTED, minute) : new Ruling(Verdict.valueOf("CAPPED_" + fit.name()), 0);
        }
        int countedKeys = fits ? admission.count(ofDay, event.id(), event.listenerHash(), sink) : 0;
        if (!fits
                && admission.samplesRefusal(ofDay, event.id())
                && talliedAsCapped.putIfAbsent(new Holder(day.day(), event.user(), "" + event.id()), minute) == null) {
            admission.sampleRefusal(ofDay, event.id(), sink);
        }
        int notes = admission.dueNotes(notingKeys & ~countedKeys, event.id());
        admission.note(notes);
        for (int index = 0; index < keys.size(); index++) {
            if ((notes >>> index & 1) != 0) {
                countReserved(
                        minute,
                        RefusedListeners.keyOfGroup(
                                index,
                                groupsOf(event, day.calibration().parameters(), index)
                                        .getLast()));
                count(
                        minute,
                        RefusedListeners.indexOf(index) + ":" + keys.get(index).key());
            }
        }
        Arrays.setAll(states, index -> admission.capStates[index]);
        if (!fits) {
            return new Ruling(Verdict.valueOf("CAPPED_" + fit.name()), 0);
        }
        for (int index = 0; index < keys.size(); index++) {
            keyStates.put(keys.get(index), admission.keyStates[index]);
            if ((countedKeys >>> index & 1) != 0) {
                count(minute, keys.get(index).key());
            }
        }
        counted.put(new Id(event.user(), event.id()), minute);
        return new Ruling(Verdict.COUNTED, minute);
    }

    private void addTally(Event event, DayRules day, int minute, int keyIndex, int tier, boolean preferred) {
        Parameters parameters = day.calibration().parameters();
        for (List<String> group : groupsOf(event, parameters, keyIndex)) {
            countReserved(
                    minute, Tallies.keys(parameters, keyIndex, group, preferred).get(tier));
        }
    }

    private void addDelay(Event event, DayRules day, int minute) {
        int delayClass = Delays.classOf(Minutes.of(event.timeMillis()), minute);
        for (List<String> group : groupsOf(event, day.calibration().parameters(), 0)) {
            countReserved(minute, Delays.sampleKey(group));
            if (delayClass != Delays.NOT_DELAYED) {
                countReserved(minute, Delays.classKey(group, delayClass));
            }
        }
    }

    private static List<List<String>> groupsOf(Event event, Parameters parameters, int keyIndex) {
        List<List<String>> groups = new ArrayList<>(List.of(List.of()));
        if (parameters.estimation().groups(parameters.keys().get(keyIndex))) {
            groups.add(parameters.estimation().by().stream().map(event::valueOf).toList());
        }
        return groups;
    }

    private void countReserved(int minute, byte[] key) {
        count(minute, KeyCodec.keyIndex(key, 0) + ":" + String.join("/", KeyCodec.decode(key)));
    }

    private void count(int minute, String key) {
        counts.computeIfAbsent(minute, _ -> new HashMap<>()).merge(key, 1L, Long::sum);
    }

    private static String name(List<String> fields, Event event) {
        return fields.stream().map(event::valueOf).collect(Collectors.joining("/"));
    }
}
