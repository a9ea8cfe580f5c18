package hushcount.server.read.figure;

import hushcount.env.Environment;
import hushcount.privacy.Prices;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.read.release.Release;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One request's look-ups. They end at a deadline that depends on their size alone, so that the time does not tell a
 * played key from an unplayed one. Look-ups that miss it end at a whole multiple of it.
 */
public final class SteadyLookUp {
    private static final long BASE_NANOS = 10_000_000;
    private static final long NANOS_PER_KEY = 2_000;
    private static final long NANOS_PER_VALUE = 1_000;
    private static final long NANOS_PER_ANCHOR = 150;

    private final Environment env;
    private final CounterReader counters;
    private final long startNanos;
    private final List<Fetch> asked = new ArrayList<>();
    private final RecentEstimators recent;
    private final Map<RecentEstimators.Name, GroupEstimators> awaitingTallies = new LinkedHashMap<>();
    private long stepNanos = BASE_NANOS;

    public SteadyLookUp(Environment env, CounterReader counters) {
        this(env, counters, new RecentEstimators(0));
    }

    public SteadyLookUp(Environment env, CounterReader counters, RecentEstimators recent) {
        this.recent = recent;
        this.env = env;
        startNanos = env.nanoTime();
        this.counters = counters;
    }

    /** They are public, so the time that this takes tells nothing. */
    Prices pricesOf(Release release) {
        return counters.priceTables()
                .pricesOf(release.calibration())
                .orElseThrow(() -> new Refusal(
                        503, "This node has no copy of that day's prices yet. Ask again, or ask another node."));
    }

    /** These are public too. */
    CompletableFuture<List<List<String>>> largeGroupsOf(Release release) {
        return counters.largeGroups(release.topology(), release.day(), release.minute());
    }

    Fetch ask(Release release, List<byte[]> keys, IntStream minutes) {
        Fetch fetch = new Fetch(counters, release, keys, minutes);
        stepNanos += fetch.keys() * NANOS_PER_KEY
                + (fetch.values() - fetch.valuesAtAnchors()) * NANOS_PER_VALUE
                + fetch.valuesAtAnchors() * NANOS_PER_ANCHOR;
        asked.add(fetch);
        return fetch;
    }

    GroupEstimators estimators(Release release, List<GroupEstimators.Group> groups, int[] minutes) {
        Optional<RecentEstimators.Name> name = RecentEstimators.nameOf(groups, minutes);
        return name.flatMap(recent::get).orElseGet(() -> {
            GroupEstimators estimators = new GroupEstimators(this, release, groups, minutes);
            name.ifPresent(own -> awaitingTallies.put(own, estimators));
            return estimators;
        });
    }

    /** Waits for what was asked so far, when more is to be asked. A failure, too, waits for the deadline. */
    public void await() {
        try {
            asked.forEach(Fetch::await);
            asked.clear();
            awaitingTallies.forEach(recent::put);
            awaitingTallies.clear();
        } catch (RuntimeException e) {
            awaitDeadline();
            throw e;
        }
    }

    public void finish() {
        await();
        awaitDeadline();
    }

    private void awaitDeadline() {
        long deadline = startNanos + Math.ceilDiv(env.nanoTime() - startNanos, stepNanos) * stepNanos;
        while (deadline - env.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
            env.parkNanos(deadline - env.nanoTime());
        }
    }
}
