package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Repeats;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** One listener's counted events of one day, as the caps of the main key or of a rollup see them. */
final class Spending {
    private static final double ROUNDING = 1e-6;

    /** Under caps that set themselves, a listener who asks for this part of the points may be thinned. */
    private static final int UNPACED_DIVISOR = 3;

    /** Nobody is thinned before asking for this many points. */
    private static final int UNPACED_POINTS = 40;

    /** A listener with no more events has no filter, whatever tallies add. */
    private static final int ALWAYS_EXACT_EVENTS = 120;

    private final Caps caps;
    private final boolean hasLargeCaps;
    private final List<Double> levelShares;
    private final Collection<List<Play>> byKey;
    private final List<Play> plays;

    Spending(Calibration calibration, int keyIndex, List<Play> plays) {
        this.plays = plays;
        caps = calibration.parameters().capsOf(keyIndex);
        hasLargeCaps = calibration.parameters().hasLargeCaps(keyIndex);
        levelShares = calibration.levelShares();
        List<String> fields = calibration.parameters().keys().get(keyIndex).fields();
        byKey = plays.stream()
                .collect(Collectors.groupingBy(play -> play.key(fields)))
                .values();
    }

    /** Whether the events fit the caps in some order of arrival. */
    boolean mayFit() {
        double points = byKey.stream().mapToDouble(this::leastPoints).sum();
        long mostInHour = plays.stream()
                .collect(Collectors.groupingBy(play -> play.minute / 60, Collectors.counting()))
                .values()
                .stream()
                .mapToLong(count -> count)
                .max()
                .orElse(0);
        return fits(points) && (caps.perHour() == 0 || mostInHour <= caps.perHour());
    }

    /** Whether they fit in every order and in any minutes, with no thinning. */
    boolean surelyFits() {
        return fits(mostPoints()) && !mayBePaced() && (caps.perHour() == 0 || plays.size() <= caps.perHour());
    }

    /** Whether pacing or the filter of large caps may refuse one of these events although it fits. */
    boolean mayLoseWhatFits() {
        return mayBePaced() || (hasLargeCaps && plays.size() > ALWAYS_EXACT_EVENTS);
    }

    private boolean mayBePaced() {
        return caps.selfSet() && mostPoints() >= UNPACED_POINTS && UNPACED_DIVISOR * mostPoints() >= caps.points();
    }

    private double mostPoints() {
        return byKey.stream()
                .mapToDouble(same -> (double) same.size() * same.size())
                .sum();
    }

    private boolean fits(double points) {
        return points <= caps.points() + ROUNDING && byKey.stream().allMatch(same -> same.size() <= caps.perKey());
    }

    private double leastPoints(List<Play> same) {
        return same.stream()
                .mapToDouble(one -> same.stream()
                        .mapToDouble(other -> overlap(one.minute, other.minute))
                        .sum())
                .sum();
    }

    /** b(l) of the level at which two minutes part, from step 2 of the proof in docs/internals/privacy-proof.md. */
    private double overlap(int minute, int other) {
        int differing = Minutes.ofDay(minute) ^ Minutes.ofDay(other);
        if (differing == 0 || caps.repeats() == Repeats.SQUARED) {
            return 1;
        }
        int parting = levelShares.size() - (Integer.SIZE - Integer.numberOfLeadingZeros(differing));
        double above = 0;
        double largest = 0;
        for (double share : levelShares.subList(0, parting + 1)) {
            largest = Math.max(largest, above - share);
            above += share;
        }
        return largest;
    }
}
