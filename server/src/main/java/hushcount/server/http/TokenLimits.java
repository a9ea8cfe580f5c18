package hushcount.server.http;

import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.Rise;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.view.Schedule;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * How fast each analyst's token may read on this node. Operators are trusted, and have no limits.
 *
 * <p>The limits on look-ups protect listeners. A played key takes about 0.45 µs longer to look up than an unplayed one. The
 * look-up's deadline hides that, unless the analyst loads the node until the work ends right at the deadline, and averages many
 * tries. What n tries of k keys tell grows with n·k², so a token has a budget of that for prompt look-ups. Beyond the budget, a
 * look-up is charged some c of a second allowance, and first waits for a random time whose variance grows with k²/c. So what it tells
 * is in step with its charge. Here k is at most the number of keys that the caps let one listener touch.
 * docs/internals/privacy-audit.md, "Limits on look-ups", works out what is left.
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

    private record Allowances(Allowance reads, Allowance keys, Allowance prompt) {}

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
    private final IntSupplier keysOfOneListener;
    private final RandomGenerator random;

    /** @param random must be unpredictable, and safe for many threads */
    TokenLimits(LongSupplier nanoTime, IntSupplier nodes, IntSupplier keysOfOneListener, RandomGenerator random) {
        this.nanoTime = nanoTime;
        this.nodes = nodes;
        this.keysOfOneListener = keysOfOneListener;
        this.random = random;
    }

    /** The most keys that one listener can touch on a day that is still open. A test's epsilon protects nobody, and sets no limit. */
    static int keysOfOneListener(Schedule schedule) {
        return schedule.days().reversed().stream()
                .takeWhile(day -> !day.closed())
                .map(day -> day.plan().calibration())
                .filter(day -> day.parameters().epsilon() <= Parameters.MAX_PRODUCTION_EPSILON)
                .mapToInt(day -> (day.parameters().mostKeysTouched() - pointsOfDailyRollups(day.parameters()))
                        * Rise.factorOf(day.rises(), day.rises().size()))
                .reduce(ALWAYS_CHARGED_KEYS, Math::max);
    }

    /** Their keys cannot be read while their day is open. */
    private static int pointsOfDailyRollups(Parameters day) {
        return IntStream.range(0, day.keys().size())
                .filter(key -> day.keys().get(key).rule().publishing() == Publishing.DAILY)
                .map(key -> day.capsOf(key).points())
                .sum();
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
    Duration admitLookUp(Token token, int keys) {
        if (token.role() != Role.ANALYST) {
            return Duration.ZERO;
        }
        double counted = Math.min(keys, keysOfOneListener.getAsInt());
        double share = Math.min(1, NODES_WITH_WHOLE_LIMITS / Math.min(nodes.getAsInt(), MOST_SHARING_NODES));
        long now = nanoTime.getAsLong();
        double charge = chargeFor(counted, of(token).keys, share, now);
        Duration wait = of(token).keys.take(charge, share * KEYS_PER_SECOND, share * KEYS_BURST, now);
        if (wait.isPositive()) {
            throw new Exceeded("look-ups", wait);
        }
        boolean prompt = of(token)
                .prompt
                .take(counted * counted, share * PROMPT_PER_DAY / SECONDS_PER_DAY, share * PROMPT_BURST, now)
                .isZero();
        double parts = 0;
        for (int part = 0; part < WAIT_PARTS && !prompt; part++) {
            parts += random.nextExponential();
        }
        return Duration.ofNanos(
                Math.round(parts * WAIT_PART_NANOS_FOR_ONE_KEY * counted / Math.sqrt(Math.max(1, charge))));
    }

    /** The more it is charged, the less a look-up has to wait. */
    private static double chargeFor(double keys, Allowance allowance, double share, long now) {
        double half = share * KEYS_BURST / 2;
        double spare = allowance.available(share * KEYS_PER_SECOND, share * KEYS_BURST, now) - half;
        double forLongestWait = Math.pow(WAIT_PARTS * WAIT_PART_NANOS_FOR_ONE_KEY * keys / LONGEST_MEAN_WAIT_NANOS, 2);
        return Math.min(keys, Math.max(spare, Math.clamp(forLongestWait, ALWAYS_CHARGED_KEYS, half)));
    }

    private Allowances of(Token token) {
        return byName.computeIfAbsent(token.name(), _ -> {
            long now = nanoTime.getAsLong();
            return new Allowances(new Allowance(now), new Allowance(now), new Allowance(now));
        });
    }
}
