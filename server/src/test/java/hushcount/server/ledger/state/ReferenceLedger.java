package hushcount.server.ledger.state;

import hushcount.privacy.CapRule;
import hushcount.privacy.Tallies;
import hushcount.server.config.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The ledgers' rules in the plainest form: one shard, exact keys, and maps. */
final class ReferenceLedger {
    record Ruling(Verdict verdict, int minute) {}

    private record Id(int user, long id) {}

    private record Holder(int day, int user, String key) {}

    /** By minute, then by key. */
    final Map<Integer, Map<String, Long>> counts = new HashMap<>();

    private final Map<Integer, DayRules> rules = new HashMap<>();
    private final Map<Id, Integer> counted = new HashMap<>();
    private final Map<Holder, Long> listenerStates = new HashMap<>();
    private final Map<Holder, Integer> keyStates = new HashMap<>();
    private final Set<Holder> talliedAsCapped = new HashSet<>();
    private final long startMillis;
    private long time;
    private long horizon;

    ReferenceLedger(long startMillis) {
        this.startMillis = startMillis;
    }

    void advance(List<DayRules> news, long timeMillis) {
        news.forEach(day -> rules.putIfAbsent(day.day(), day));
        time = Math.max(time, timeMillis);
        DayRules today = rules.get(Minutes.day(Minutes.of(time)));
        if (today != null) {
            horizon = Math.max(horizon, time - today.latenessMillis());
        }
        counted.values().removeIf(minute -> Minutes.startMillis(Minutes.lastOf(Minutes.day(minute)) + 1) <= horizon);
    }

    Ruling judge(Event event, List<String> fields) {
        DayRules today = rules.get(Minutes.day(Minutes.of(time)));
        if (today == null || time < startMillis) {
            return new Ruling(Verdict.RETRY, 0);
        }
        Integer before = counted.get(new Id(event.user(), event.id()));
        if (before != null) {
            return new Ruling(Verdict.DUPLICATE, before);
        }
        if (event.timeMillis() < horizon) {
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
        return charge(event, day, minute);
    }

    private Ruling charge(Event event, DayRules day, int minute) {
        CapRule caps = new CapRule(day.calibration());
        List<Holder> keys = day.calibration().parameters().keys().stream()
                .map(key -> new Holder(day.day(), event.user(), name(key.fields(), event)))
                .toList();
        int[] states =
                keys.stream().mapToInt(key -> keyStates.getOrDefault(key, 0)).toArray();
        Holder listener = new Holder(day.day(), event.user(), "");
        long state = listenerStates.getOrDefault(listener, 0L);
        CapRule.Fit fit = caps.fit(state, states, Minutes.ofDay(minute));
        if (caps.tallies(state, event.id())
                && (fit == CapRule.Fit.FITS
                        || talliedAsCapped.add(new Holder(day.day(), event.user(), "" + event.id())))) {
            state = caps.afterTally(state);
            listenerStates.put(listener, state);
            tally(event, day, minute, fit == CapRule.Fit.FITS);
        }
        if (fit != CapRule.Fit.FITS) {
            return new Ruling(Verdict.valueOf("CAPPED_" + fit.name()), 0);
        }
        listenerStates.put(listener, caps.charge(state, states, Minutes.ofDay(minute)));
        for (int index = 0; index < states.length; index++) {
            keyStates.put(keys.get(index), caps.nextKeyState(states[index], Minutes.ofDay(minute)));
            count(minute, keys.get(index).key());
        }
        counted.put(new Id(event.user(), event.id()), minute);
        return new Ruling(Verdict.COUNTED, minute);
    }

    private void tally(Event event, DayRules day, int minute, boolean fits) {
        count(minute, (fits ? Tallies.ALL_COUNTED : Tallies.ALL_CAPPED) + ":");
        List<String> by = day.calibration().parameters().estimation().by();
        if (!by.isEmpty()) {
            count(minute, (fits ? Tallies.GROUP_COUNTED : Tallies.GROUP_CAPPED) + ":" + name(by, event));
        }
    }

    private void count(int minute, String key) {
        counts.computeIfAbsent(minute, _ -> new HashMap<>()).merge(key, 1L, Long::sum);
    }

    private static String name(List<String> fields, Event event) {
        return fields.stream().map(event::valueOf).collect(Collectors.joining("/"));
    }
}
