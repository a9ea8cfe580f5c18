package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.HeardWatermark;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.Change;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.view.Incident;
import hushcount.wire.Watermark;
import hushcount.wire.Watermark.Reach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times are in hours since a midnight, and producers speak every five seconds. */
class SourceWatchTest {
    private static final long MIDNIGHT =
            PaperCluster.START.toEpochMilli() + Duration.ofHours(1).toMillis();
    private static final long PERIOD_MILLIS = 5000;

    private final List<Producer> running = new ArrayList<>();
    private PaperCluster cluster;
    private Lateness lateness;
    private SourceWatch watch;
    private long nowMillis;
    private long steadyMillis;
    private int producers;
    private int entries;

    private final class Producer {
        final long id = ++producers;
        final String token;
        final String source;
        Supplier<Reach> reach;
        boolean wasHeard;

        Producer(String token, String source, Reach reach) {
            this.token = token;
            this.source = source;
            this.reach = () -> reach;
            running.add(this);
        }

        HeardWatermark speak(boolean isLast) {
            Watermark watermark = new Watermark(id, source, !wasHeard, isLast, reach.get());
            wasHeard = true;
            return HeardWatermark.decode(new HeardWatermark(token, watermark).encode());
        }

        void die() {
            running.remove(this);
        }

        void end() {
            die();
            look(List.of(speak(true)));
        }
    }

    @BeforeEach
    void startAtNoon() {
        start(Lateness.DAY);
    }

    private void start(Lateness chosen) {
        lateness = chosen;
        cluster = new PaperCluster(3, 0, Settings.DEFAULT.withLateness(chosen));
        running.clear();
        nowMillis = at(12);
        changeLeader();
    }

    private void changeLeader() {
        watch = new SourceWatch(new Outages());
    }

    private static long at(double hour) {
        return MIDNIGHT + Math.round(hour * 3_600_000);
    }

    private static Incident incident(double fromHour, double toHour) {
        return new Incident(Minutes.of(at(fromHour)), Minutes.of(at(toHour)) - 1, Map.of());
    }

    private Producer client(String token) {
        return new Producer(token, "", Reach.presumed(0));
    }

    private Producer connector(int parts, int allParts) {
        return new Producer("kafka", "plays", new Reach(0, parts, allParts));
    }

    private void look(List<HeardWatermark> heard) {
        watch.look(cluster.state, heard, nowMillis, steadyMillis).ifPresent(next -> {
            Change logged = Json.read(Json.write(Change.between(cluster.state, next, null)), Change.class);
            ControllerState applied = logged.applyTo(cluster.state).orElseThrow();
            assertThat(applied.sources()).isEqualTo(next.sources());
            cluster.state = applied;
            entries++;
        });
    }

    private void runTo(double hour) {
        while (nowMillis < at(hour)) {
            nowMillis += PERIOD_MILLIS;
            steadyMillis += PERIOD_MILLIS;
            look(running.stream().map(producer -> producer.speak(false)).toList());
        }
    }

    private List<Incident> incidents() {
        return cluster.state.schedule().incidents();
    }

    @Test
    void oneOfATokensProducersThatDiesIsMarkedOnceItsTimeIsLate() {
        client("apps");
        Producer second = client("apps");
        runTo(18);
        second.die();

        runTo(23.99);
        assertThat(incidents()).isEmpty();
        runTo(25);
        assertThat(incidents()).containsExactly(incident(18, 24));

        client("apps");
        runTo(50);
        assertThat(incidents()).containsExactly(incident(18, 24));
        assertThat(cluster.state.sources()).hasSize(2);
    }

    @Test
    void producersThatRunOrEndOnPurposeMarkNothingAndCostFewEntries() {
        client("apps");
        Producer job = client("apps");
        Producer stopped = connector(4, 4);
        runTo(13);
        HeardWatermark heldUp = job.speak(false);
        job.end();
        look(List.of(heldUp));
        stopped.end();

        runTo(36);

        assertThat(incidents()).isEmpty();
        assertThat(entries).isLessThan(24 * 6 + 10);
    }

    @Test
    void aProducerThatIsReplacedSoonMarksNothingEvenIfTheLeaderChangesMeanwhile() {
        Producer first = client("apps");
        runTo(18);
        first.die();
        client("apps");
        runTo(18.002);
        changeLeader();

        runTo(50);

        assertThat(incidents()).isEmpty();
    }

    @Test
    void aShortRunThatFinishesADeadProducersWorkEndsItsSource() {
        Producer first = client("jobs");
        runTo(18);
        first.die();
        Producer again = client("jobs");
        runTo(18.004);
        again.end();

        runTo(25);

        assertThat(incidents()).isEmpty();
        assertThat(cluster.state.sources()).isEmpty();
    }

    @Test
    void aDeployMayStartTheNewProducerBeforeItKillsTheOld() {
        Producer old = client("apps");
        runTo(18);
        client("apps");
        runTo(18.03);
        old.die();

        runTo(25);

        assertThat(incidents()).isEmpty();
    }

    @Test
    void butOneReplacesNoTwoAndNoneThatItStartedWith() {
        Producer stopped = client("apps");
        Producer crashed = client("apps");
        runTo(18);
        client("apps");
        runTo(18.01);
        stopped.end();
        crashed.die();
        runTo(25);
        assertThat(incidents()).containsExactly(incident(18, 24));

        startAtNoon();
        Producer first = client("apps");
        runTo(12.005);
        client("apps");
        runTo(12.01);
        first.die();
        runTo(25);
        assertThat(incidents()).containsExactly(incident(12, 24));
    }

    @Test
    void theRestartOfAnotherProducerDoesNotPassForADeadOnes() {
        for (boolean startsFirst : List.of(false, true)) {
            startAtNoon();
            Producer dead = client("apps");
            Producer restarted = client("apps");
            runTo(18);
            dead.die();
            runTo(19);
            if (startsFirst) {
                client("apps");
                runTo(19.02);
            }
            restarted.end();
            if (!startsFirst) {
                runTo(19.02);
                client("apps");
            }

            runTo(25);

            assertThat(incidents()).containsExactly(incident(18, 24));
        }
    }

    @Test
    void anotherTokensProducerReplacesNone() {
        Producer first = client("apps");
        runTo(18);
        first.die();
        client("web");

        runTo(25);

        assertThat(incidents()).containsExactly(incident(18, 24));
    }

    @Test
    void aBacklogThatItsProducerCannotSeeIsPresumedToTakeItsTime() {
        Producer first = client("apps");
        runTo(17);
        first.die();
        runTo(23.5);

        client("apps");
        runTo(25);

        assertThat(incidents()).singleElement().satisfies(marked -> {
            assertThat(marked.firstMinute()).isCloseTo(Minutes.of(at(18.5)), within(5));
            assertThat(marked.lastMinute()).isEqualTo(Minutes.of(at(23.5)));
        });
    }

    @Test
    void aConnectorThatWasStoppedIsMarkedOnlyIfItReturnsTooLate() {
        for (double back : List.of(23.9, 25.0)) {
            startAtNoon();
            Producer first = connector(4, 4);
            runTo(18);
            first.end();
            runTo(back);
            assertThat(incidents()).isEmpty();
            changeLeader();

            connector(4, 4);
            runTo(26);

            assertThat(incidents()).isEqualTo(back < 24 ? List.of() : List.of(incident(18, 24)));
        }
    }

    @Test
    void runsThatFailAtTheirStartPutNoDeadConnectorToRestAndWakeNoStoppedOne() {
        for (boolean died : List.of(false, true)) {
            startAtNoon();
            Producer first = connector(4, 4);
            runTo(18);
            if (died) {
                first.die();
            } else {
                first.end();
            }
            for (int restart = 1; restart <= 20; restart++) {
                runTo(18 + restart * 0.003);
                if (restart == 10) {
                    changeLeader();
                }
                connector(0, 4).end();
            }

            runTo(25);

            // The new leader goes by the log, which may be ten minutes behind.
            assertThat(incidents())
                    .hasSize(died ? 1 : 0)
                    .allMatch(marked -> marked.spanning(incident(18, 24)).equals(marked));
        }
    }

    @Test
    void aGroupIsAsFarAsItsSlowestMemberAndNowhereWhileAPartitionHasNoReader() {
        for (boolean dies : List.of(false, true)) {
            startAtNoon();
            connector(2, 4);
            connector(0, 4).reach = () -> new Reach(nowMillis - at(0), 0, 4);
            Producer slow = connector(2, 4);
            runTo(18);
            slow.reach = () -> new Reach(nowMillis - at(18), 2, 4);
            if (dies) {
                slow.die();
            }

            runTo(25);

            assertThat(incidents()).containsExactly(incident(18, 24));
        }
    }

    @Test
    void removingTheIncidentOfAProducerThatHasGoneForgetsIt() {
        client("web");
        Producer gone = client("apps");
        runTo(18);
        gone.die();
        runTo(49);
        assertThat(incidents()).containsExactly(incident(18, 48));

        cluster.order(new AdminRequest.RemoveIncident(incident(18, 48)), nowMillis, false);
        runTo(73);

        assertThat(incidents()).isEmpty();
        assertThat(cluster.state.sources()).hasSize(1);
    }

    @Test
    void hoursThatATestClockSkipsAreMarkedOnlyForAProducerThatIsDead() {
        for (boolean dies : List.of(false, true)) {
            startAtNoon();
            connector(1, 2);
            connector(1, 2);
            Producer client = client("apps");
            runTo(18);
            if (dies) {
                client.die();
            }
            nowMillis = at(25);

            runTo(25.1);

            assertThat(incidents()).isEqualTo(dies ? List.of(incident(18, 24)) : List.of());
        }
    }

    @Test
    void everyMinuteThatTurnsLateUnsentIsMarkedAndNoneThatAllHadSentLongBefore() {
        Random random = new Random(910);
        int withLoss = 0;
        for (int trial = 0; trial < 40; trial++) {
            start(random.nextBoolean() ? Lateness.DAY : Lateness.of(Duration.ofMinutes(random.nextInt(5, 120))));
            boolean isNamed = random.nextBoolean();
            client("apps");
            BitSet lost = new BitSet();
            BitSet near = new BitSet();
            for (double hour = 12; hour < 36; ) {
                Producer producer = isNamed ? connector(3, 3) : client("apps");
                runChangingLeaders(hour += random.nextDouble(0.1, 6), random);
                long since = nowMillis;
                if (isNamed && random.nextBoolean()) {
                    producer.end();
                } else {
                    producer.die();
                }
                runChangingLeaders(hour += random.nextDouble(0.01, 6), random);
                long horizon = nowMillis - lateness.at(nowMillis).toMillis();
                lost.set(minuteOf(since) + 1, Math.max(minuteOf(since) + 1, minuteOf(horizon)));
                near.set(minuteOf(since) - 11, minuteOf(nowMillis) + 2);
            }
            var _ = isNamed ? connector(3, 3) : client("apps");
            runTo(60);

            BitSet marked = new BitSet();
            int first = Minutes.of(MIDNIGHT);
            incidents().forEach(one -> marked.set(one.firstMinute() - first, one.lastMinute() - first + 1));
            withLoss += lost.isEmpty() ? 0 : 1;
            lost.andNot(marked);
            marked.andNot(near);
            assertThat(List.of(lost, marked)).as("trial " + trial).allMatch(BitSet::isEmpty);
        }
        assertThat(withLoss).isGreaterThan(15);
    }

    private static int minuteOf(long millis) {
        return Minutes.of(millis) - Minutes.of(MIDNIGHT);
    }

    private void runChangingLeaders(double hour, Random random) {
        if (random.nextBoolean()) {
            runTo(hour - random.nextDouble(0.05));
            changeLeader();
        }
        runTo(hour);
    }
}
