package hushcount.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Caps;
import hushcount.server.config.Minutes;
import hushcount.server.config.Settings;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The promises, checked against the verdicts alone. */
final class Oracle {
    private record Id(int user, long id) {}

    private record Counted(Event event, int minute) {}

    private record Call(long producer, Id event) {}

    private final Settings settings;
    private final Map<Id, Counted> counted = new HashMap<>();
    private final Map<Call, Long> refusedTries = new HashMap<>();

    Oracle(Settings settings) {
        this.settings = settings;
    }

    /** Takes each verdict once, in its log's order, with the latest time that the shard had been told. */
    void judged(Event event, Verdict verdict, int minute, long shardMillis, int firstUnpublished) {
        Counted before = counted.get(new Id(event.user(), event.id()));
        boolean late = event.timeMillis() < shardMillis - settings.lateness().toMillis();
        boolean early = event.timeMillis() > shardMillis + settings.earliness().toMillis();
        int due = Minutes.of(Math.max(event.timeMillis(), shardMillis));
        switch (verdict) {
            case COUNTED -> {
                assertThat(before).as("P2: counted once").isNull();
                assertThat(late || early).as("P2: refused when late or early").isFalse();
                assertThat(minute)
                        .as("P2: counted in its own minute or the open one")
                        .isEqualTo(due);
                assertThat(minute).as("P1: counted in an unpublished minute").isGreaterThanOrEqualTo(firstUnpublished);
                assertThat(fits(event, minute)).as("P4: within the caps").isTrue();
                counted.put(new Id(event.user(), event.id()), new Counted(event, minute));
            }
            case DUPLICATE ->
                assertThat(before)
                        .as("P2: a duplicate names its first minute")
                        .extracting(Counted::minute)
                        .isEqualTo(minute);
            case LATE -> assertThat(late).as("late only when it is").isTrue();
            case EARLY -> assertThat(early).as("early only when it is").isTrue();
            case CAPPED_POINTS, CAPPED_PER_KEY -> {
                assertThat(before).as("a duplicate is not called capped").isNull();
                assertThat(fits(event, due)).as("capped only at the caps").isFalse();
            }
            default -> assertThat(verdict).isEqualTo(Verdict.RETRY);
        }
    }

    /** A refusal is final: no earlier try by the same producer counts the event afterwards. */
    void tried(Event event, Stamp stamp, Verdict verdict) {
        Call call = new Call(stamp.producer(), new Id(event.user(), event.id()));
        if (verdict == Verdict.COUNTED) {
            assertThat(stamp.number())
                    .as("no try counts what a later one had refused")
                    .isGreaterThanOrEqualTo(refusedTries.getOrDefault(call, 0L));
        } else if (verdict != Verdict.RETRY && !verdict.acknowledged()) {
            refusedTries.merge(call, stamp.number(), Math::max);
        }
    }

    long count(String track, int minute) {
        return ofDay(minute)
                .filter(past -> past.minute() <= minute && past.event().track().equals(track))
                .count();
    }

    int countedEvents() {
        return counted.size();
    }

    private boolean fits(Event event, int minute) {
        Map<String, Long> plays = Stream.concat(ofDay(minute).map(Counted::event), Stream.of(event))
                .filter(played -> played.user() == event.user())
                .collect(Collectors.groupingBy(Event::track, Collectors.counting()));
        Caps caps = settings.privacy().caps();
        return plays.get(event.track()) <= caps.perKey()
                && plays.values().stream().mapToLong(n -> n * n).sum() <= caps.points();
    }

    private Stream<Counted> ofDay(int minute) {
        return counted.values().stream().filter(past -> Minutes.day(past.minute()) == Minutes.day(minute));
    }
}
