package hushcount.server.counter.tally;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.noise.Publisher;
import hushcount.privacy.noise.Salts;
import java.util.LinkedHashMap;

/** A day's plan with its fingerprint, and a publisher for whichever thread asks. */
public record Plan(DayPlan dayPlan, long fingerprint) {
    private static final int PUBLISHERS_PER_THREAD = 3;
    private static final ThreadLocal<LinkedHashMap<Long, Publisher>> PUBLISHERS =
            ThreadLocal.withInitial(LinkedHashMap::new);

    public static Plan of(DayPlan dayPlan) {
        return new Plan(dayPlan, dayPlan.fingerprint());
    }

    public Calibration calibration() {
        return dayPlan.calibration();
    }

    /** It serves until this thread asks again. */
    public Publisher publisher(Salts salts) {
        LinkedHashMap<Long, Publisher> recent = PUBLISHERS.get();
        Publisher publisher = recent.computeIfAbsent(fingerprint, _ -> new Publisher(dayPlan));
        recent.putLast(fingerprint, publisher);
        if (recent.size() > PUBLISHERS_PER_THREAD) {
            recent.pollFirstEntry();
        }
        return publisher.under(salts);
    }
}
