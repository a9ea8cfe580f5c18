package hushcount.server.control.salt;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.control.salt.KeeperRound.Outcome;
import hushcount.server.control.salt.SaltKeeper.Claim;
import hushcount.server.control.salt.SaltKeeper.Request;
import hushcount.server.control.state.ControllerState;
import hushcount.server.peer.Peers;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Salting;
import hushcount.server.view.Salting.Custody;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's dealings with the {@link SaltKeeper}s. It claims each release's minutes from them before the release is logged. If they
 * refuse, or most of them have died, the seed may have been used for other counts, so it draws a new one.
 */
public final class SaltGuard {
    private static final Logger LOG = LoggerFactory.getLogger(SaltGuard.class);
    private static final Duration BETWEEN_ROLL_CALLS = Duration.ofSeconds(1);

    private final Environment env;
    private final Peers peers;
    private final Predicate<ControllerState> mayDraw;
    private @Nullable CompletableFuture<Outcome> rollCall;
    private long rollCallAtNanos;
    private OptionalLong replacedSeed = OptionalLong.empty();

    /** @param mayDraw asked before each new seed. While it refuses, no release is admitted. */
    public SaltGuard(Environment env, Peers peers, Predicate<ControllerState> mayDraw) {
        this.mayDraw = mayDraw;
        this.env = env;
        this.peers = peers;
        rollCallAtNanos = env.nanoTime();
    }

    /**
     * The state to log in place of one that agrees on a release. That is either the same, or one with a new seed and no agreement,
     * under which the counters close those minutes again. Empty while that seed may not be drawn.
     */
    public Optional<ControllerState> admit(ControllerState state, ControllerState agreeing)
            throws ExecutionException, InterruptedException, TimeoutException {
        Publication release = Objects.requireNonNull(agreeing.progress().agreed());
        Outcome outcome = claim(state, release.minute(), release.digests());
        return outcome.granted() ? Optional.of(agreeing) : withNewSeed(state, outcome.running());
    }

    /**
     * Hands the seed to the processes that run now, if those are not its keepers. So nodes that restart one at a time never cause a
     * new seed, and a lost one is usually replaced before counters have closed a minute under it.
     */
    public Optional<ControllerState> review(ControllerState state)
            throws ExecutionException, InterruptedException, TimeoutException {
        Optional<List<Long>> answered = callRoll(state);
        Salting salting = state.progress().salting();
        List<Long> keepers = salting.custody().keepers();
        List<Long> running = answered.orElse(keepers);
        boolean onlyLacksSilentOnes =
                keepers.containsAll(running) && running.size() < nodesOf(state).size();
        if (running.equals(keepers) || onlyLacksSilentOnes) {
            return Optional.empty();
        }
        if (!claim(state, Integer.MAX_VALUE, running).granted()) {
            return withNewSeed(state, running);
        }
        var next = new Custody(salting.custody().id() + 1, state.progress().firstUnagreedMinute(), running);
        return Optional.of(state.with(state.progress().with(new Salting(salting.draws(), next))));
    }

    /** The seed that this leader last drew another in place of. Counters may still report minutes that they closed under it. */
    public OptionalLong replacedSeed() {
        return replacedSeed;
    }

    /** Does not wait, so that a silent node delays no release. */
    private Optional<List<Long>> callRoll(ControllerState state) {
        if (rollCall == null && env.nanoTime() - rollCallAtNanos >= 0) {
            rollCall = KeeperRound.ask(peers, nodesOf(state), List.of(), new Request(null));
        }
        CompletableFuture<Outcome> call = rollCall;
        if (call == null || !call.isDone()) {
            return Optional.empty();
        }
        rollCall = null;
        rollCallAtNanos = env.nanoTime() + BETWEEN_ROLL_CALLS.toNanos();
        return call.isCompletedExceptionally()
                ? Optional.empty()
                : Optional.of(call.resultNow().running());
    }

    private Outcome claim(ControllerState state, int lastMinute, List<Long> content)
            throws ExecutionException, InterruptedException, TimeoutException {
        Custody custody = state.progress().salting().custody();
        int first = state.progress().firstUnagreedMinute();
        // A cluster that finds that it was created again may go back to a minute of which these keepers know nothing.
        List<Long> keepers = first < custody.firstMinute() ? List.of() : custody.keepers();
        var request = new Request(new Claim(custody.id(), first, lastMinute, content));
        return env.await(KeeperRound.ask(peers, nodesOf(state), keepers, request), KeeperRound.TIMEOUT.multipliedBy(2));
    }

    private Optional<ControllerState> withNewSeed(ControllerState state, List<Long> keepers) {
        if (!mayDraw.test(state)) {
            return Optional.empty();
        }
        Progress progress = state.progress();
        int minute = progress.firstUnagreedMinute();
        LOG.info("The noise gets a new salt from {} on", Minutes.format(minute));
        replacedSeed = OptionalLong.of(progress.salting().seedOf(minute));
        Salting salting = progress.salting()
                .after(
                        Salting.Draw.from(minute, env.secureRandom()),
                        new Custody(env.secureRandom().nextLong(), minute, keepers),
                        Minutes.firstOf(Minutes.day(progress.durableMinute())));
        return Optional.of(state.with(progress.with(salting)));
    }

    private static List<String> nodesOf(ControllerState state) {
        return state.topology().roster().controller().members();
    }
}
