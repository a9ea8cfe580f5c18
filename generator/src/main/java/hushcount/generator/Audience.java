package hushcount.generator;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Who listens, how much and when. Listeners are numbered region by region, and within a region from the least active
 * to the most, with the bots last. So a number alone gives a listener's region and activity, and the reverse.
 */
final class Audience {
    private static final double BOTS_PER_LISTENER = 0.0005;

    private final int regions;
    private final int people;
    private final int bots;
    private final int[] firstListener;
    private final Choice regionBySize;
    private final double meanSessions;
    private final double botSessions;
    private final Curve sessions;
    private final Curve placeOfSessionOwner;
    private final Choice[] regionByHour;
    private final Choice[] hourByRegion;

    Audience(Shape shape, double meanSessionLength) {
        regions = shape.regions();
        bots = shape.botShare() > 0 ? (int) (shape.listeners() * BOTS_PER_LISTENER) : 0;
        people = shape.listeners() - bots;
        double[] sizes = IntStream.range(0, regions).mapToDouble(Regions::size).toArray();
        regionBySize = new Choice(sizes);
        firstListener = divide(people, sizes);

        double sessionsPerListener = shape.eventsPerListener() / meanSessionLength;
        botSessions = sessionsPerListener * shape.botShare() / BOTS_PER_LISTENER;
        meanSessions = (sessionsPerListener * shape.listeners() - botSessions * bots) / people;
        double extreme = StrictMath.exp(3.5 * shape.activitySpread());
        Curve activity = Curve.logNormal(1, shape.activitySpread(), 1 / extreme, extreme);
        double scale = (meanSessions - 1) / activity.mean();
        sessions = activity.map(x -> 1 + scale * x);
        placeOfSessionOwner = Curve.withDensity(sessions::at, 0, 1);

        regionByHour = new Choice[24];
        Arrays.setAll(regionByHour, hour -> new Choice(sessionRates(hour)));
        hourByRegion = new Choice[regions];
        Arrays.setAll(
                hourByRegion,
                region -> new Choice(IntStream.range(0, 24)
                        .mapToDouble(hour -> Regions.rhythm(region, hour))
                        .toArray()));
    }

    private static int[] divide(int total, double[] weights) {
        double sum = Arrays.stream(weights).sum();
        int[] starts = new int[weights.length + 1];
        double before = 0;
        for (int part = 0; part < weights.length; part++) {
            starts[part] = (int) Math.round(total * before / sum);
            before += weights[part];
        }
        starts[weights.length] = total;
        return starts;
    }

    /** Sessions a day at this hour's rate, for each region and then for the bots. */
    double[] sessionRates(int utcHour) {
        double[] rates = new double[regions + 1];
        for (int region = 0; region < regions; region++) {
            rates[region] = size(region) * meanSessions * Regions.rhythm(region, utcHour);
        }
        rates[regions] = bots * botSessions;
        return rates;
    }

    private int size(int region) {
        return firstListener[region + 1] - firstListener[region];
    }

    boolean isBot(int listener) {
        return listener >= people;
    }

    /** A region chosen by size alone. */
    int anyRegion(long bits) {
        return regionBySize.at(Dice.unit(bits));
    }

    int regionOf(int listener) {
        if (isBot(listener)) {
            return anyRegion(Dice.roll(0, listener));
        }
        int region = anyRegion((long) ((listener + 0.5) / people * 0x1p40) << 24);
        // The guess can be one off where a boundary was rounded.
        while (listener < firstListener[region]) {
            region--;
        }
        while (listener >= firstListener[region + 1]) {
            region++;
        }
        return region;
    }

    /** The expected number of sessions in the listener's day, at least 1. */
    double sessionsOf(int listener, int region) {
        return isBot(listener) ? botSessions : sessions.at(activityOf(listener, region));
    }

    /** A person's place among the region's listeners, from 0 for the least active to 1. */
    double activityOf(int listener, int region) {
        return (listener - firstListener[region] + 0.5) / size(region);
    }

    /** When one of the listener's sessions begins, in milliseconds of the UTC day. */
    int sessionStart(int listener, int region, long bits) {
        double unit = Dice.unit(bits);
        int hour = isBot(listener) ? (int) (unit * 24) : hourByRegion[region].at(unit);
        return (int) ((hour + Dice.spare(bits)) * 3_600_000);
    }

    /** Whose session one that begins in this hour is. */
    int sessionOwner(int utcHour, long bits) {
        int region = regionByHour[utcHour].at(Dice.spare(bits));
        return region == regions
                ? people + Dice.below(bits, bots)
                : firstListener[region] + (int) (placeOfSessionOwner.at(Dice.unit(bits)) * size(region));
    }
}
