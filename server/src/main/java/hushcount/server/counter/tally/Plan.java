package hushcount.server.counter.tally;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Prices;
import hushcount.privacy.noise.Publisher;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.PriceTables;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A day's plan with its fingerprint, and a publisher for whichever thread asks. */
public final class Plan {
    private static final int PUBLISHERS_PER_THREAD = 3;
    private static final ThreadLocal<LinkedHashMap<Long, Publisher>> PUBLISHERS =
            ThreadLocal.withInitial(LinkedHashMap::new);

    private final DayPlan dayPlan;
    private final long fingerprint;
    private final PriceTables tables;
    private volatile @Nullable Prices prices;

    private Plan(DayPlan dayPlan, PriceTables tables) {
        this.dayPlan = dayPlan;
        this.tables = tables;
        fingerprint = dayPlan.fingerprint();
    }

    /** For a day without prices. */
    public static Plan of(DayPlan dayPlan) {
        return of(dayPlan, PriceTables.NONE);
    }

    public static Plan of(DayPlan dayPlan, PriceTables tables) {
        return new Plan(dayPlan, tables);
    }

    public DayPlan dayPlan() {
        return dayPlan;
    }

    public long fingerprint() {
        return fingerprint;
    }

    /** Empty until their file has reached this node. After that they stay, whatever becomes of the file. */
    public Optional<Prices> prices() {
        if (prices == null) {
            tables.pricesOf(calibration()).ifPresent(found -> prices = found);
        }
        return Optional.ofNullable(prices);
    }

    public Calibration calibration() {
        return dayPlan.calibration();
    }

    /** It serves until this thread asks again. Throws {@link IllegalStateException} while there are no {@link #prices}. */
    public Publisher publisher(Salts salts) {
        LinkedHashMap<Long, Publisher> recent = PUBLISHERS.get();
        Map.Entry<Long, Publisher> last = recent.lastEntry();
        if (last != null && last.getKey() == fingerprint) {
            return last.getValue().under(salts);
        }
        Publisher publisher = recent.computeIfAbsent(
                fingerprint,
                _ -> new Publisher(
                        dayPlan,
                        prices().orElseThrow(() ->
                                new IllegalStateException("this node has no copy of the day's prices yet"))));
        recent.putLast(fingerprint, publisher);
        if (recent.size() > PUBLISHERS_PER_THREAD) {
            recent.pollFirstEntry();
        }
        return publisher.under(salts);
    }
}
