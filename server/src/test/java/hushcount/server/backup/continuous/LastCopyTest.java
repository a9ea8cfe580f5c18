package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.Genesis;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random lives of a store's folder, with losses, rollbacks, rehearsals, moves and a store that fails. No turn of any cluster's chores may lower
 * the last minute that can be recovered of any shard of a day that has not expired.
 */
class LastCopyTest {
    private static final List<Integer> RETENTIONS = List.of(2, 4, 8);

    private static final int FIRST_SEED_WITH_MOVES = 20;

    private record ShardDay(String dayName, int shard) {}

    private interface Turn {
        void run() throws IOException;
    }

    private final Random random = new Random(0);
    private final MemoryBucket bucket = new MemoryBucket();
    private final Genesis genesis = StoringCluster.genesis("live", RETENTIONS.getFirst());
    private int now = PaperCluster.FIRST_MINUTE;
    private StoringCluster live = new StoringCluster(genesis, now, bucket, random);
    private ControllerState snapshot = live.paper.state;

    /** Rehearsals, other clusters, and those that were replaced and still run. */
    private final List<StoringCluster> bystanders = new ArrayList<>();

    /** By the day's name, the shortest retention of any live cluster while it had the day. */
    private final Map<String, Integer> owedDays = new HashMap<>();

    /** Every plan that the store has had, as backups by hand or a replica would keep them. */
    private final Map<Checkpoint, ClosedDay> plansSeen = new TreeMap<>();

    static LongStream seeds() {
        return LongStream.range(0, 28);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noDeletionLowersTheLastRecoverableMinute(long seed) throws IOException {
        random.setSeed(seed);
        live.apply(RETENTIONS.getLast(), true);
        pass(1);
        live.backUp();
        noteWhatIsOwed();
        bystanders.add(new StoringCluster(StoringCluster.genesis("test", 1), now, bucket, random));
        for (int step = 0; step < 60; step++) {
            act();
            noteWhatIsOwed();
            if (seed >= FIRST_SEED_WITH_MOVES && random.nextInt(4) == 0) {
                moveStore();
            }
            if (random.nextInt(3) == 0) {
                StoringCluster bystander = pick(bystanders);
                bystander.publishThrough(now - 1);
                Map<String, byte[]> before = Map.copyOf(bucket.objects);
                assertThatThrownBy(bystander::backUp).isInstanceOf(IOException.class);
                assertThat(bucket.objects)
                        .as("the folder after a bystander's turn")
                        .isEqualTo(before);
            }
            if (random.nextInt(4) > 0) {
                checked(random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(60), live::backUp);
            }
        }
        Set<Checkpoint> stored = Checkpoint.listIn(bucket);
        pass((RETENTIONS.getLast() + 2) * Minutes.PER_DAY);
        checked(Integer.MAX_VALUE, live::backUp);
        assertThat(stored)
                .allSatisfy(old -> assertThat(bucket.namesWith(old.dayName()))
                        .as("what has outlived every retention")
                        .isEmpty());
    }

    private void act() throws IOException {
        switch (random.nextInt(16)) {
            case 0, 1 -> pass(1 + random.nextInt(5));
            case 2, 3, 4 -> pass(1 + random.nextInt(2 * Minutes.PER_DAY));
            case 5 -> live.apply(pick(RETENTIONS), random.nextBoolean());
            case 6 -> bystanders.add(recreate());
            case 7 -> {
                bystanders.add(live);
                live = recreate();
                snapshot = live.paper.state;
                checked(Integer.MAX_VALUE, live::takeOver);
            }
            case 8 -> snapshot = live.paper.state;
            case 9 -> rollBack();
            case 10 -> restoreSomeDays(live);
            case 11 -> live.fetch();
            case 12 -> bucket.landDelayedWrites();
            case 13 -> bucket.objects.remove(DayBackups.LABEL);
            default -> IntStream.range(0, 3).forEach(_ -> damage());
        }
    }

    /** To a copy of the folder that may lack a day, or only its pieces. The former folder is then out of the picture. */
    private void moveStore() throws IOException {
        MemoryBucket copy = new MemoryBucket();
        copy.objects.putAll(bucket.objects);
        copy.namesWith((random.nextBoolean() ? "" : "counts/")
                        + Minutes.formatDay(Minutes.day(now) - random.nextInt(4)))
                .forEach(copy.objects::remove);
        Schedule schedule = live.view().schedule();
        List<Day> offloaded = schedule.days().stream()
                .filter(day -> day.offloaded() && day.number() >= schedule.firstRetainedDay())
                .toList();
        if (live.objectionTo(copy, offloaded).isPresent()) {
            return;
        }
        for (Day day : offloaded) {
            for (int shard = 0; shard < StoringCluster.SHARDS; shard++) {
                assertThat(StoringCluster.storedMinute(copy, day, shard))
                        .as("a day that has left the nodes, after a move")
                        .isEqualTo(StoringCluster.storedMinute(bucket, day, shard));
            }
        }
        bucket.objects.keySet().retainAll(copy.objects.keySet());
        live.nameAnotherStore();
        checked(Integer.MAX_VALUE, live::backUp);
        live.backedUpMinute().ifPresent(this::assertEveryPieceIsThereThrough);
    }

    private void assertEveryPieceIsThereThrough(int backedUp) {
        Day day = live.day(Minutes.day(backedUp));
        Day asRestored = day.closedWith(new Publication(backedUp, Collections.nCopies(StoringCluster.SHARDS, 0L)));
        assertThat(IntStream.range(0, StoringCluster.SHARDS)
                        .filter(shard -> !day.givenUpShards().contains(shard)))
                .allSatisfy(shard -> assertThat(new StoredDay(bucket, asRestored).find(shard))
                        .as("what a restore finds of the minute that is called backed up")
                        .isNotEmpty());
    }

    private void pass(int minutes) {
        now += minutes;
        live.publishThrough(now - 1);
    }

    private StoringCluster recreate() {
        StoringCluster next = new StoringCluster(genesis, now, bucket, random);
        next.apply(pick(RETENTIONS), random.nextBoolean());
        next.abandon(Minutes.day(now));
        restoreSomeDays(next);
        if (random.nextBoolean()) {
            next.giveUpWhatIsLacked();
        }
        return next;
    }

    private void rollBack() throws IOException {
        live.paper.state = Calendar.noticeRollback(
                        snapshot, now - 1, live.view().version() + 1)
                .orElseThrow();
        live.abandon(Calendar.lastDayToAbandon(live.paper.state, Minutes.startMillis(now)));
        checked(Integer.MAX_VALUE, live::takeOver);
    }

    /** Each day must end with its latest checkpoint, in whatever order they come. */
    private void restoreSomeDays(StoringCluster cluster) {
        List<Checkpoint> offered = new ArrayList<>(plansSeen.keySet());
        offered.removeIf(stored -> random.nextInt(3) == 0
                || stored.day() >= Minutes.day(cluster.nextMinute())
                || !Retention.admits(cluster.paper.state, stored.day()));
        Collections.shuffle(offered, random);
        offered.stream().map(plansSeen::get).forEach(cluster::restore);
        assertThat(offered)
                .allSatisfy(stored ->
                        assertThat(cluster.view().standing(stored.minute())).isInstanceOf(View.Published.class));
    }

    private void damage() {
        List<String> names = bucket.namesWith((random.nextInt(3) > 0 ? "counts/" : Checkpoint.FOLDER)
                + Minutes.formatDay(Minutes.day(now) - random.nextInt(3)));
        if (!names.isEmpty()) {
            String name = pick(names);
            if (name.endsWith(".plan") || random.nextBoolean()) {
                bucket.objects.remove(name);
            } else {
                bucket.flipLastBit(name);
            }
        }
    }

    private void checked(int requestsUntilFailure, Turn turn) throws IOException {
        noteWhatIsOwed();
        Map<ShardDay, Integer> before = recoverable();
        bucket.failAfter(requestsUntilFailure);
        Throwable failure = catchThrowable(turn::run);
        bucket.heal();
        Checkpoint.listIn(bucket).forEach(stored -> plansSeen.put(stored, StoringCluster.planOf(stored, bucket)));
        if (failure != null) {
            assertThat(failure)
                    .isInstanceOfAny(IOException.class, CompletionException.class)
                    .isNotInstanceOf(FolderClaim.TakenException.class);
        }
        Map<ShardDay, Integer> after = recoverable();
        before.forEach((part, minute) -> {
            if (Minutes.day(minute) >= Minutes.day(now) - Objects.requireNonNull(owedDays.get(part.dayName()))) {
                assertThat(after.getOrDefault(part, 0))
                        .as("the last minute of %s", part)
                        .isGreaterThanOrEqualTo(minute);
            }
        });
    }

    private void noteWhatIsOwed() {
        live.view()
                .schedule()
                .days()
                .forEach(day -> owedDays.merge(StoredDay.nameOf(day), live.retentionDays(), Math::min));
    }

    /** From the live cluster's nodes, or from the store with a plan that either has. */
    private Map<ShardDay, Integer> recoverable() throws IOException {
        Map<ShardDay, Integer> minutes = new HashMap<>();
        List<Day> plans = new ArrayList<>();
        Checkpoint.listIn(bucket)
                .forEach(stored ->
                        plans.add(StoringCluster.planOf(stored, bucket).day()));
        for (Day day : live.view().schedule().days()) {
            live.view().newestOf(day.number()).ifPresent(newest -> {
                plans.add(day.closedWith(newest.proof()));
                IntStream.range(0, StoringCluster.SHARDS)
                        .filter(shard -> !live.lackedOf(day.number()).contains(shard))
                        .forEach(shard -> minutes.put(
                                new ShardDay(StoredDay.nameOf(day), shard),
                                newest.proof().minute()));
            });
        }
        for (Day day : plans) {
            for (int shard = 0; shard < StoringCluster.SHARDS; shard++) {
                minutes.merge(
                        new ShardDay(StoredDay.nameOf(day), shard),
                        StoringCluster.storedMinute(bucket, day, shard),
                        Math::max);
            }
        }
        return minutes;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
