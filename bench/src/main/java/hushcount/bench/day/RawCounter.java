package hushcount.bench.day;

import hushcount.bench.fleet.Sample;
import hushcount.generator.Event;
import hushcount.generator.load.Sender;
import hushcount.wire.Verdicts;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps one producer's {@link RawCounts}, by the events' own minutes. Each thread needs a sender of its own. */
final class RawCounter {
    private static final long FIRST_MINUTE = DayLoad.MIDNIGHT.getEpochSecond() / 60;
    private static final VarHandle COUNTS = MethodHandles.arrayElementVarHandle(int[].class);

    private final List<Poll> polls;
    private final List<RawCounts> days;

    RawCounter(List<Poll> polls) {
        this.polls = polls;
        days = polls.stream()
                .map(poll -> new RawCounts(
                        List.of(new int[Poll.MOMENTS + 1][poll.keys().keys().size()])))
                .toList();
    }

    Sender around(Sender sender) {
        return new Sender() {
            @Override
            public void add(Event event) {
                count(event);
                sender.add(event);
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                return sender.send();
            }
        };
    }

    void count(Event event) {
        int minute = (int) Math.max(0, event.timeMillis() / 60_000 - FIRST_MINUTE);
        int day = minute / DayLoad.DAY_MINUTES;
        if (event.resent() || day >= polls.size()) {
            return;
        }
        int key = polls.get(day).keys().numberOf(Sample.keyOf(event));
        if (key != Sample.NONE) {
            int[] counts = days.get(day).byMoment().get(Poll.firstMomentWith(minute % DayLoad.DAY_MINUTES));
            int _ = (int) COUNTS.getAndAdd(counts, key, 1);
        }
    }

    List<RawCounts> days() {
        return days;
    }
}
