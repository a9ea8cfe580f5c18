package hushcount.bench.fleet;

import hushcount.cli.generate.Amounts;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The timetable of a recovery run. Every machine derives it from the same options, so none has to tell another what to do. */
final class RecoveryPlan {
    /** Tidewell's listeners need about 8,000 points for a day, and a run goes on beyond their day. */
    static final String SETTINGS = "[caps]\npoints = 20000\nper_key = 31\nrepeats = \"spaced\"\n";

    /** A step's waits are counted from this long before its fault, since some prepare for it. */
    static final Duration LEAD = Duration.ofSeconds(20);

    private static final Duration SATURATION = Duration.ofMinutes(1);
    private static final Duration OUTAGE = Duration.ofSeconds(10);

    /** Each with the longest wait that it may cause, in seconds. */
    enum Fault {
        NONE(3),
        KILL(3),
        PAUSE(3),
        /** After a minute in which the producers sent all they could. */
        KILL_SATURATED(5),
        /** One node is killed, and ten seconds later another. Then both start. */
        SECOND_FAULT(15),
        /** All are killed, and start at once. */
        POWER_CUT(15),
        /** As the manual's rolling restart does it. */
        RESTART(1),
        /** The last node is drained, so that its copies move. */
        DRAIN(3);

        final int targetSeconds;

        Fault(int targetSeconds) {
            this.targetSeconds = targetSeconds;
        }
    }

    enum Deed {
        KILL,
        PAUSE,
        RESUME,
        STOP,
        START,
        START_COLD
    }

    record Action(Instant at, Deed deed) {}

    /** @param at a second before a minute's end, so that a release is due during the fault */
    record Step(Fault fault, Instant at, int victim) {
        /** When nothing more is done to the nodes, and the time until the cluster is whole begins to run. */
        Instant mendedAt() {
            return switch (fault) {
                case KILL, PAUSE, KILL_SATURATED -> at.plus(OUTAGE);
                case NONE, SECOND_FAULT, POWER_CUT, RESTART, DRAIN -> at;
            };
        }

        boolean saturatesAt(Instant time) {
            return fault == Fault.KILL_SATURATED && time.isBefore(at) && time.isAfter(at.minus(SATURATION));
        }

        /** From when its waits count. Those of the saturation itself do not. */
        Instant watchedFrom() {
            return fault == Fault.KILL_SATURATED ? at : at.minus(LEAD);
        }
    }

    @Option(names = "--nodes", description = "How many nodes the cluster has.")
    int nodes = 6;

    @Option(
            names = "--fill",
            converter = Amounts.Length.class,
            defaultValue = "3m",
            description = "The time that is set aside for building the listeners' state, in whole minutes.")
    private Duration fill = Duration.ofMinutes(3);

    @Option(names = "--gap", description = "Minutes from one fault to the next.")
    private int gapMinutes = 2;

    @Option(names = "--faults", split = ",", description = "In this order: any of ${COMPLETION-CANDIDATES}.")
    private List<Fault> faults = List.of(Fault.values());

    Instant fillEnd(Instant start) {
        return start.plus(fill);
    }

    List<Step> steps(Instant start) {
        return IntStream.range(0, faults.size())
                .mapToObj(number -> new Step(faults.get(number), timeOf(number, start), number % (nodes - 1)))
                .toList();
    }

    Instant end(Instant start) {
        return endOf(steps(start).getLast());
    }

    Instant endOf(Step step) {
        return step.at.plus(Duration.ofMinutes(gapMinutes)).minus(LEAD);
    }

    /** What is done to one node, numbered from 0, in order. */
    List<Action> actions(int node, Instant start) {
        return steps(start).stream()
                .flatMap(step -> actions(node, step).stream())
                .toList();
    }

    private List<Action> actions(int node, Step step) {
        boolean isStruckFirst = step.fault == Fault.SECOND_FAULT && node == (step.victim + 1) % nodes;
        if (isStruckFirst) {
            return List.of(new Action(step.at.minus(OUTAGE), Deed.KILL), new Action(step.at, Deed.START));
        }
        List<Deed> deeds = switch (step.fault) {
            case NONE, DRAIN -> List.of();
            case KILL, KILL_SATURATED, SECOND_FAULT -> List.of(Deed.KILL, Deed.START);
            case PAUSE -> List.of(Deed.PAUSE, Deed.RESUME);
            case POWER_CUT -> List.of(Deed.KILL, Deed.START_COLD);
            case RESTART -> List.of(Deed.STOP, Deed.START);
        };
        return deeds.isEmpty() || (node != step.victim && step.fault != Fault.POWER_CUT)
                ? List.of()
                : List.of(new Action(step.at, deeds.getFirst()), new Action(step.mendedAt(), deeds.getLast()));
    }

    private Instant timeOf(int step, Instant start) {
        long saturations = faults.stream()
                .limit(step + 1L)
                .filter(Fault.KILL_SATURATED::equals)
                .count();
        return fillEnd(start)
                .plus(Duration.ofMinutes(1 + (long) step * gapMinutes))
                .plus(SATURATION.multipliedBy(saturations))
                .minusSeconds(1);
    }
}
