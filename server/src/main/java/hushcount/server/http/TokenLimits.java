package hushcount.server.http;

import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.release.Exposure;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/**
 * How fast each analyst's token may read on this node. Operators are trusted, and have no limits.
 *
 * <p>The limits on look-ups protect listeners. A played key takes about 0.45 µs longer to look up than an unplayed one. The
 * look-up's deadline hides that, unless the analyst loads the node until the work ends right at the deadline, and averages many
 * tries. What n tries of k keys tell grows with n·k², so a token has a budget of that for prompt look-ups. Beyond the budget, a
 * look-up is charged some c of a second allowance, and first waits for a random time whose variance grows with k²/c. So what it tells
 * is in step with its charge. Here k is at most the number of keys that the caps let one listener touch.
 *
 * <p>The allowances flow back, but a day may stay readable for years. So what a token has asked of each day is also added up. A day
 * gets one day's prompt allowance in all. Once it has had one day's charges, the waits grow in step with its charges, and all later
 * look-ups together tell no more than those first ones. docs/internals/privacy-audit.md, "Limits on look-ups", works out what is left.
 *
 * <p>A listener may play the same keys on each of D days, so a look-up of them all has D times the signal. It counts as one of k·√D keys,
 * and each day is charged for it. It then tells no more than look-ups of the single days would for the same charges.
 */
final class TokenLimits {
    static final int USUAL_READS_PER_SECOND = 1000;
    private static final int BURST_SECONDS = 5;

    /** A larger look-up is charged in full only from the upper half of the allowance, so that reports leave room for small ones. */
    private static final int ALWAYS_CHARGED_KEYS = 100;

    /** A look-up that would wait longer on average is refused until it can be charged more. */
    private static final double LONGEST_MEAN_WAIT_NANOS = 5e9;

    static final double PROMPT_BURST = 500_000;
    static final double PROMPT_PER_DAY = 125_000;
    static final double KEYS_BURST = 500_000;
    static final double KEYS_PER_SECOND = 200;
    /** A wait is the sum of four exponential ones. With fewer than three, the shortest waits would give the work away. */
    private static final int WAIT_PARTS = 4;

    private static final double WAIT_PART_NANOS_FOR_ONE_KEY = 5e6;

    /** An analyst can ask every node, so a larger cluster divides what this many nodes allow. */
    private static final double NODES_WITH_WHOLE_LIMITS = 3;
    /** Smaller shares would hinder a program that asks a single node. */
    private static final int MOST_SHARING_NODES = 48;

    private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();

    private static final double PROMPT_FOR_A_DAY = PROMPT_BURST + PROMPT_PER_DAY;
    private static final double KEYS_FOR_A_DAY = KEYS_BURST + KEYS_PER_SECOND * SECONDS_PER_DAY;

    private record Allowances(
            Allowance reads, Allowance keys, Allowance prompt, String keysAccount, String promptAccount) {}

    /** A refusal that says when to ask again. */
    static final class Exceeded extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final long seconds;

        private Exceeded(String limit, Duration wait) {
            super("The token is over its limit of %s on this node. Ask again in %d s."
                    .formatted(limit, secondsOf(wait)));
            seconds = secondsOf(wait);
        }

        private static long secondsOf(Duration wait) {
            return Math.ceilDiv(wait.toNanos(), 1_000_000_000);
        }

        long retryAfterSeconds() {
            return seconds;
        }
    }

    /** By name, so that a token which is made again does not start afresh. */
    private final Map<String, Allowances> byName = new ConcurrentHashMap<>();

    private final LongSupplier nanoTime;
    private final IntSupplier nodes;
    private final RandomGenerator random;
    private final AskedByDay asked;

    /** @param random must be unpredictable, and safe for many threads */
    TokenLimits(LongSupplier nanoTime, IntSupplier nodes, RandomGenerator random, AskedByDay asked) {
        this.asked = asked;
        this.nanoTime = nanoTime;
        this.nodes = nodes;
        this.random = random;
    }

    void admitRead(Token token) {
        if (token.role() != Role.ANALYST) {
            return;
        }
        Integer own = token.grant().rate();
        int rate = own == null ? USUAL_READS_PER_SECOND : own;
        Duration wait = of(token).reads.take(1, rate, (double) BURST_SECONDS * rate, nanoTime.getAsLong());
        if (wait.isPositive()) {
            throw new Exceeded(rate + " reads a second", wait);
        }
    }

    /** Returns how long the look-up must wait before it starts its work. */
    Duration admitLookUp(Token token, Exposure exposure) {
        if (token.role() != Role.ANALYST) {
            return Duration.ZERO;
        }
        Allowances its = of(token);
        double share = Math.min(1, NODES_WITH_WHOLE_LIMITS / Math.min(nodes.getAsInt(), MOST_SHARING_NODES));
        long now = nanoTime.getAsLong();
        synchronized (its) {
            double charge = chargeFor(exposure, its.keys, share, now);
            Duration wait = its.keys.take(charge, share * KEYS_PER_SECOND, share * KEYS_BURST, now);
            if (wait.isPositive()) {
                throw new Exceeded("look-ups", wait);
            }
            if (takePrompt(its, exposure, share, now)) {
                return Duration.ZERO;
            }
            asked.add(its.keysAccount, exposure.days(), charge / share);
            double stretch = Math.max(1, asked.largestOf(its.keysAccount, exposure.days()) / KEYS_FOR_A_DAY);
            return randomWait(stretch * exposure.signal() / Math.sqrt(Math.max(1, charge)));
        }
    }

    private boolean takePrompt(Allowances its, Exposure exposure, double share, long now) {
        double cost = Math.pow(exposure.signal(), 2);
        boolean isPrompt = asked.largestOf(its.promptAccount, exposure.days()) + cost / share <= PROMPT_FOR_A_DAY
                && its.prompt
                        .take(cost, share * PROMPT_PER_DAY / SECONDS_PER_DAY, share * PROMPT_BURST, now)
                        .isZero();
        if (isPrompt) {
            asked.add(its.promptAccount, exposure.days(), cost / share);
        }
        return isPrompt;
    }

    private Duration randomWait(double timesThatOfOneKey) {
        double parts =
                DoubleStream.generate(random::nextExponential).limit(WAIT_PARTS).sum();
        return Duration.ofNanos(Math.round(parts * WAIT_PART_NANOS_FOR_ONE_KEY * timesThatOfOneKey));
    }

    /** The more it is charged, the less a look-up has to wait. */
    private static double chargeFor(Exposure exposure, Allowance allowance, double share, long now) {
        double half = share * KEYS_BURST / 2;
        double spare = allowance.available(share * KEYS_PER_SECOND, share * KEYS_BURST, now) - half;
        double forLongestWait =
                Math.pow(WAIT_PARTS * WAIT_PART_NANOS_FOR_ONE_KEY * exposure.signal() / LONGEST_MEAN_WAIT_NANOS, 2);
        double most = Math.clamp(forLongestWait, exposure.keys(), exposure.signal());
        return Math.min(most, Math.max(spare, Math.clamp(forLongestWait, ALWAYS_CHARGED_KEYS, half)));
    }

    private Allowances of(Token token) {
        return byName.computeIfAbsent(token.reader(), reader -> {
            long now = nanoTime.getAsLong();
            return new Allowances(
                    new Allowance(now), new Allowance(now), new Allowance(now), "keys " + reader, "prompt " + reader);
        });
    }
}
