package hushcount.server.catalogue;

import hushcount.env.Environment;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.PriceCheck;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the closed days' tables of prices, without which those days cannot be read, and copies the ones that this node lacks. There
 * may be thousands, so they are not mapped. For one thread.
 */
final class PriceKeeper {
    private static final Duration BETWEEN_CHECKS = Duration.ofHours(6);

    /** So that a new day's files need not wait for all of them. */
    private static final int TABLES_PER_STEP = 32;

    private final Environment env;
    private final StoredPrices prices;
    private final Set<String> lacked = new HashSet<>();
    private String holders = "";
    private long doubtedNanos;
    private volatile @Nullable PriceCheck result;

    PriceKeeper(Environment env, StoredPrices prices) {
        this.env = env;
        this.prices = prices;
    }

    /** For any thread. */
    @Nullable
    PriceCheck result() {
        return result;
    }

    void step(View view, List<String> tables, Consumer<String> fetch) {
        String present = PriceCheck.holdersIn(view.topology());
        if (!present.equals(holders) || env.nanoTime() - doubtedNanos > BETWEEN_CHECKS.toNanos()) {
            holders = present;
            doubtedNanos = env.nanoTime();
            prices.doubtAll();
        }
        List<String> doubted = new ArrayList<>(tables);
        doubted.removeIf(prices::wasSound);
        // Some that no node can give must not keep the others waiting.
        Collections.shuffle(doubted, env.random());
        doubted.sort(Comparator.comparing(lacked::contains));
        for (String id : doubted.subList(0, Math.min(doubted.size(), TABLES_PER_STEP))) {
            if (!prices.check(id)) {
                fetch.accept(id);
                if (!prices.check(id)) {
                    lacked.add(id);
                }
            }
        }
        doubted.removeIf(prices::wasSound);
        lacked.retainAll(Set.copyOf(doubted));
        boolean isReported = view.priceTables().findAny().isPresent();
        result = isReported ? new PriceCheck(lacked.containsAll(doubted) ? holders : "", lackedDays(view)) : null;
    }

    private DayRuns lackedDays(View view) {
        return DayRuns.of(view.schedule().days().stream()
                .filter(day -> lacked.contains(day.plan().calibration().prices()))
                .map(Day::number)
                .toList());
    }
}
