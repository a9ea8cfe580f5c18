package hushcount.server.control.salt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.rpc.RpcHandler;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ControllerState;
import hushcount.server.peer.Peers;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every step is taken by a new leader. Two random seeds are equal with a chance of 2⁻⁶⁴. */
class SaltGuardTest implements Peers {
    private final Map<String, SaltKeeper> keepers = new HashMap<>();
    private final Set<String> silent = new HashSet<>();
    private final Set<String> withLostAnswers = new HashSet<>();
    private long wallMillis;
    private final Environment env = (Environment) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) -> switch (method.getName()) {
                case "currentTimeMillis" -> wallMillis;
                case "await" -> InvocationHandler.invokeDefault(proxy, method, arguments);
                default -> method.invoke(Environment.SYSTEM, arguments);
            });

    private ControllerState state = new PaperCluster(5, 1).state;
    private final List<String> nodes = state.topology().roster().controller().members();
    private long firstSeed;

    @BeforeEach
    void drawTheFirstSeed() throws Exception {
        nodes.forEach(this::restart);
        review();
        firstSeed = nextSeed();
        assertThat(firstSeed).isNotZero();
    }

    @Test
    void nodesThatRestartInTurnKeepTheSeed() throws Exception {
        for (int turn = 0; turn < 2 * nodes.size(); turn++) {
            String node = nodes.get(turn % nodes.size());
            silent.add(node);
            review();
            assertThat(release(turn)).isTrue();
            restart(node);
            review();
        }

        assertThat(nextSeed()).isEqualTo(firstSeed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartOfMostNodesGivesANewSeedFromTheNextMinuteOn(boolean isNoticedBeforehand) throws Exception {
        assertThat(release(1)).isTrue();
        nodes.subList(0, 3).forEach(this::restart);

        if (isNoticedBeforehand) {
            review();
        }

        assertThat(release(2)).isEqualTo(isNoticedBeforehand);
        assertThat(nextSeed()).isNotEqualTo(firstSeed);
        assertThat(state.progress().salting().seedOf(state.topology().origin().firstMinute()))
                .isEqualTo(firstSeed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void afterARollbackTheSeedServesOnlyTheSameCounts(long digest) throws Exception {
        ControllerState image = state;
        assertThat(release(1)).isTrue();

        state = image;

        assertThat(release(digest)).isEqualTo(digest == 1);
        assertThat(nextSeed() == firstSeed).isEqualTo(digest == 1);
    }

    @Test
    void machinesThatResumeFromImagesOfTheirMemoryGetANewSeed() throws Exception {
        wallMillis += 6_000;

        assertThat(release(1)).isFalse();
        assertThat(nextSeed()).isNotEqualTo(firstSeed);
    }

    @Test
    void silenceAloneCostsNoSeed() throws Exception {
        silent.addAll(nodes.subList(0, 3));
        assertThatExceptionOfType(ExecutionException.class).isThrownBy(() -> release(1));
        review();

        silent.clear();

        assertThat(release(1)).isTrue();
        assertThat(nextSeed()).isEqualTo(firstSeed);
    }

    /** Any state that there ever was may go on, beside whichever keepers are left. */
    @Test
    void noSeedEverServesTwoCountsOfOneMinute() throws Exception {
        record Use(long seed, int minute) {}

        SplittableRandom random = new SplittableRandom(1);
        List<ControllerState> past = new ArrayList<>(List.of(state));
        Map<Use, Long> digests = new HashMap<>();
        int repeats = 0;
        for (int step = 0; step < 3_000; step++) {
            strike(random, nodes.get(random.nextInt(nodes.size())));
            if (random.nextInt(5) == 0) {
                state = past.get(Math.max(0, past.size() - 1 - random.nextInt(6)));
            }
            Use use = new Use(nextSeed(), state.progress().nextMinute());
            long digest = random.nextInt(2);
            try {
                if (random.nextInt(3) == 0) {
                    review();
                } else if (release(digest)) {
                    repeats += digests.containsKey(use) ? 1 : 0;
                    assertThat(digests.computeIfAbsent(use, _ -> digest)).isEqualTo(digest);
                }
            } catch (ExecutionException mostAreSilent) {
                silent.clear();
                withLostAnswers.clear();
            }
            past.add(state);
        }
        assertThat(repeats)
                .as("minutes that were agreed again under their seed")
                .isGreaterThan(10);
    }

    private void strike(SplittableRandom random, String node) {
        switch (random.nextInt(8)) {
            case 0 -> restart(node);
            case 1 -> silent.add(node);
            case 2 -> withLostAnswers.add(node);
            default -> {
                silent.remove(node);
                withLostAnswers.remove(node);
            }
        }
    }

    private void restart(String node) {
        silent.remove(node);
        keepers.put(node, new SaltKeeper(env));
    }

    private void review() throws Exception {
        state = new SaltGuard(env, this, _ -> true).review(state).orElse(state);
    }

    /** Returns whether the next minute was published with this digest. */
    private boolean release(long digest) throws Exception {
        Progress before = state.progress();
        var release = new Publication(before.nextMinute(), List.of(digest));
        state = new SaltGuard(env, this, _ -> true)
                .admit(state, state.with(before.withAgreed(release)))
                .orElseThrow();
        if (state.progress().agreed() == null) {
            return false;
        }
        state = state.with(new Progress(release, release.minute() + 1, release.minute(), 0, 0).with(before.salting()));
        return true;
    }

    private long nextSeed() {
        return state.progress().salting().seedOf(state.progress().nextMinute());
    }

    @Override
    public String self() {
        return nodes.getFirst();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        if (!silent.contains(node)) {
            byte[] answer = Json.write(keepers.get(node).answer(Json.read(request, SaltKeeper.Request.class)));
            if (!withLostAnswers.contains(node)) {
                return CompletableFuture.completedFuture(answer);
            }
        }
        return CompletableFuture.failedFuture(new IOException(node + " does not answer"));
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
