package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.DayBackups;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.CutOffEnds;
import hushcount.server.control.release.ExpiryGuard;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first cluster begins on {@link #DAY} at 23:00, keeps 30 days, and has stored its first minute. */
class StoreCareTest {
    private static final int DAY = Minutes.day(PaperCluster.FIRST_MINUTE);

    private final Random random = new Random(1);
    private final MemoryBucket bucket = new MemoryBucket();
    private final Genesis genesis = StoringCluster.genesis("live", 30);
    private final StoringCluster first = new StoringCluster(genesis, PaperCluster.FIRST_MINUTE, bucket, random);

    @BeforeEach
    void storeTheFirstMinute() throws IOException {
        first.publishThrough(PaperCluster.FIRST_MINUTE);
        first.backUp();
    }

    @Test
    void aSuccessorWritesOnlyOnceItHasTakenOverAndItsPredecessorThenStops() throws IOException {
        StoringCluster second = successorOn(DAY);
        assertThatThrownBy(second::backUp).hasMessageContaining("take-over-store");
        first.backUp();
        second.takeOver();
        assertThatThrownBy(first::backUp).isInstanceOf(FolderClaim.TakenException.class);
        first.takeOver();
        second.paper.order(new AdminRequest.TakeOverStore(0));
        assertThatThrownBy(second::backUp)
                .as("after a repeat of its old order")
                .isInstanceOf(FolderClaim.TakenException.class);
    }

    @Test
    void aFolderOfRelease4GoesToTheClusterThatCountedItsDays() throws IOException {
        bucket.deleteAll("writers/");
        bucket.deleteAll("retention/");
        StoringCluster rehearsal = successorOn(DAY);
        rehearsal.restore(StoringCluster.planOf(Checkpoint.listIn(bucket).last(), bucket));
        assertThatThrownBy(rehearsal::backUp).isInstanceOf(FolderClaim.TakenException.class);
        first.backUp();
        assertThat(bucket.namesWith("writers/")).hasSize(1);
    }

    @Test
    void anotherClusterTakesNoFolderThatHasMerelyLostItsLabel() throws IOException {
        bucket.deleteAll("writers/");
        bucket.delete(DayBackups.LABEL);
        var other = new StoringCluster(StoringCluster.genesis("test", 1), first.nextMinute(), bucket, random);
        assertThatThrownBy(other::takeOver).hasMessageContaining("another cluster");
        first.backUp();
        assertThat(bucket.has(DayBackups.LABEL)).isTrue();
    }

    @Test
    void aDayThatWasNotRestoredStaysForAsLongAsItsOwnClusterMeantIt() throws IOException {
        StoringCluster second = successorOn(DAY + 4);
        second.apply(2, false);
        second.publishThrough(Minutes.firstOf(DAY + 30));
        second.takeOver();
        assertThat(second.closedDays.unknownDays()).containsExactly(StoredDay.nameOf(first.day(DAY)));
        second.publishThrough(Minutes.firstOf(DAY + 31));
        second.backUp();
        assertThat(bucket.namesWith(Minutes.formatDay(DAY))).isEmpty();
    }

    @Test
    void theLogsOfShardsThatWereGivenUpStayUntilTheirArchivesAreStored() throws IOException {
        StoringCluster second = successorOn(DAY);
        second.restore(StoringCluster.planOf(Checkpoint.listIn(bucket).last(), bucket));
        second.giveUpWhatIsLacked();
        second.takeOver();
        second.backUp();
        second.fetch();
        assertThat(second.lackedOf(DAY)).isEmpty();
        second.backUp();
        assertThat(bucket.namesWith(StoredFile.LOGS)).isEmpty();
        assertThat(bucket.namesWith(StoredFile.ARCHIVES)).hasSize(StoringCluster.SHARDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDayWhoseEndWasCutOffStaysOnTheNodesUntilThatIsGivenUp(boolean offloadedByRelease6) throws IOException {
        first.apply(30, true);
        first.abandon(DAY);
        Publication end =
                new Publication(PaperCluster.FIRST_MINUTE + 1, Collections.nCopies(StoringCluster.SHARDS, 7L));
        Day cutBack = first.day(DAY).withCutOff(end).withOffloaded(offloadedByRelease6);
        first.paper.commit(first.paper.state.with(first.view().schedule().with(cutBack)));
        first.publishThrough(Minutes.firstOf(DAY + 2));
        first.backUp();
        assertThat(first.day(DAY).offloaded()).isFalse();
        assertThat(first.view().schedule().cutOffEnds()).containsExactly(end);

        first.paper.commit(CutOffEnds.giveUp(first.paper.state));
        first.backUp();
        assertThat(first.day(DAY).offloaded()).isTrue();
    }

    @Test
    void aDayLeavesTheNodesOnlyOnceItsDamagedObjectIsReplaced() throws IOException {
        first.publishThrough(Minutes.firstOf(DAY + 2));
        first.backUp();
        bucket.flipLastBit(bucket.namesWith(StoredFile.ARCHIVES + "0.").getFirst());
        first.apply(30, true);
        assertThatThrownBy(first::backUp).hasMessageContaining("damaged");
        assertThat(first.day(DAY).offloaded()).isFalse();
        first.backUp();
        assertThat(first.day(DAY).offloaded()).isTrue();
        assertThat(StoringCluster.storedMinute(bucket, first.day(DAY), 0)).isEqualTo(Minutes.lastOf(DAY));
    }

    @ParameterizedTest
    @ValueSource(strings = {"closed.plan", "closed.index"})
    void aDayThatHasLeftTheNodesOutlivesTheLossOf(String object) throws IOException {
        first.apply(30, true);
        first.publishThrough(Minutes.firstOf(DAY + 2));
        first.backUp();
        String name = bucket.namesWith(object).getFirst();
        bucket.delete(name);
        assertThat(StoringCluster.storedMinute(bucket, first.day(DAY), 0)).isEqualTo(Minutes.lastOf(DAY));
        for (int minute = 0; minute < 3; minute++) {
            first.publishThrough(first.nextMinute());
            // It fails while the nodes have yet to fetch what they are to send again.
            var _ = catchThrowable(first::backUp);
            first.fetch();
        }
        assertThat(bucket.has(name)).isTrue();
        assertThat(first.day(DAY).offloaded()).isTrue();
    }

    @Test
    void noControllersFileReplacesANewerOneOrAnotherWriters() throws IOException {
        String usual = "2026-03-05T2300.controller";
        bucket.failAfter(0);
        assertThatThrownBy(() -> new ControllerFile(usual, 9, "a").putInto(bucket, new byte[] {9}))
                .isInstanceOf(IOException.class);
        bucket.heal();
        ControllerFile revoking = new ControllerFile(usual, 10, "a");
        revoking.putInto(bucket, new byte[] {10});
        bucket.landDelayedWrites();
        new ControllerFile(usual, 11, "b").putInto(bucket, new byte[] {11});
        new ControllerFile(usual, 12, "b").putInto(bucket, new byte[] {12});
        assertThat(bucket.objects.get(revoking.name())).containsExactly(10);
        assertThat(DayBackups.namesIn(bucket)).hasSize(3);
    }

    @Test
    void oneLockedObjectStopsNoOtherDaysUploadOrExpiry() {
        bucket.locked.add(bucket.namesWith(StoredFile.LOGS).getFirst());
        first.apply(2, false);
        for (int day : new int[] {DAY + 4, DAY + 6}) {
            first.publishThrough(Minutes.firstOf(day));
            assertThatThrownBy(first::backUp).hasMessageContaining("is locked");
        }
        assertThat(Checkpoint.among(bucket.objects.keySet()))
                .map(Checkpoint::day)
                .containsExactly(DAY, DAY + 4, DAY + 5, DAY + 6);
    }

    @Test
    void aSuccessorWhoseDateIsFarPastItsBackupDeletesNothingAtFirst() throws IOException {
        StoringCluster second = successorOn(DAY + 40);
        second.paper.useRealClock();
        second.paper.commit(ExpiryGuard.afterRestoring(
                PaperCluster.START, second.paper.state, Minutes.startMillis(second.nextMinute())));
        second.publishThrough(second.nextMinute());
        second.takeOver();
        assertThat(second.closedDays.unknownDays()).hasSize(1);
        second.paper.commit(second.paper.state.with(second.paper.state.policy().withExpiryWait(0)));
        second.backUp();
        assertThat(bucket.namesWith(Minutes.formatDay(DAY))).isEmpty();
    }

    @Test
    void anotherFolderMustHaveTheDaysThatHaveLeftTheNodes() throws IOException {
        first.publishThrough(Minutes.firstOf(DAY + 3));
        first.backUp();
        List<Day> days = List.of(first.day(DAY), first.day(DAY + 1), first.day(DAY + 2));
        MemoryBucket next = new MemoryBucket();
        assertThat(first.objectionTo(next, days)).isPresent();
        for (String missed : bucket.namesWith(StoredFile.ARCHIVES)) {
            next.objects.putAll(bucket.objects);
            assertThat(first.objectionTo(next, days)).isEmpty();
            next.objects.put(missed, new byte[Objects.requireNonNull(bucket.objects.get(missed)).length]);
            assertThat(first.objectionTo(next, days))
                    .as("with other bytes in " + missed)
                    .isPresent();
            next.delete(missed);
            assertThat(first.objectionTo(next, days)).as(missed).isPresent();
        }
    }

    @Test
    void aReplicaHasTheDayOfALossAlthoughThatWasNeverClosedThere() throws IOException {
        StoringCluster second = successorOn(DAY);
        second.restore(StoringCluster.planOf(Checkpoint.listIn(bucket).last(), bucket));
        assertThat(second.objectionTo(bucket, List.of(second.day(DAY)))).isEmpty();
        bucket.delete(bucket.namesWith(StoredFile.LOGS).getFirst());
        assertThat(second.objectionTo(bucket, List.of(second.day(DAY)))).isPresent();
    }

    @Test
    void aCopiedPlanOfTheOpenDayGetsItsPiecesBeforeItIsCalledBackedUp() throws IOException {
        bucket.deleteAll("counts/");
        first.nameAnotherStore();
        first.backUp();
        assertThat(first.backedUpMinute()).contains(PaperCluster.FIRST_MINUTE);
        assertThat(bucket.namesWith(StoredFile.LOGS)).hasSize(StoringCluster.SHARDS);
    }

    @Test
    void aNewStoreMustNotBeAnotherClustersFolder() {
        var other = new StoringCluster(StoringCluster.genesis("test", 1), first.nextMinute(), bucket, random);
        assertThat(other.objectionTo(bucket, List.of()).orElseThrow()).contains("backups of another cluster");
    }

    @Test
    void aNewStoreMustAnswerAlsoIfTheNodesHaveEveryDay() {
        MemoryBucket next = new MemoryBucket();
        assertThat(first.objectionTo(next, List.of())).isEmpty();
        next.failAfter(0);
        assertThat(first.objectionTo(next, List.of()).orElseThrow()).contains("must answer");
    }

    @Test
    void aMoveIsAskedForAgainUntilTheSearchEndsAndAMendedCopyIsSearchedAgain() throws IOException {
        first.publishThrough(Minutes.firstOf(DAY + 1));
        first.backUp();
        MemoryBucket next = new MemoryBucket();
        StoreMove move = first.moveTo(next);
        StoreAddress address = StoreAddress.parse("s3://other?region=north");
        assertThat(finalAnswerOf(move, address)).hasMessageContaining("lacks " + Minutes.formatDay(DAY));
        next.objects.putAll(bucket.objects);
        assertThat(finalAnswerOf(move, address)).isNull();
        next.objects.clear();
        assertThat(finalAnswerOf(move, StoreAddress.parse("s3://third?region=north")))
                .hasMessageContaining("lacks");
    }

    private @Nullable Throwable finalAnswerOf(StoreMove move, StoreAddress next) {
        AtomicReference<@Nullable Throwable> answer = new AtomicReference<>();
        Eventually.await("the search", () -> {
            answer.set(catchThrowable(() -> move.requireDaysIn(next, List.of(first.day(DAY)))));
            return !String.valueOf(answer.get()).contains("Ask again");
        });
        return answer.get();
    }

    @Test
    void aNewStoreIsBackedUpOnlyAsFarAsItHasEveryEarlierDay() throws IOException {
        first.publishThrough(Minutes.firstOf(DAY + 3));
        first.backUp();
        assertThat(first.backedUpMinute()).contains(Minutes.firstOf(DAY + 3));

        // Its plans are there, as in a copy that is still under way.
        bucket.deleteAll(StoredDay.folderOf(StoredDay.nameOf(first.day(DAY + 1))));
        first.lackedOf(DAY + 1).add(0);
        first.nameAnotherStore();
        assertThat(first.backedUpMinute()).isEmpty();
        assertThatThrownBy(first::backUp).hasMessageContaining("is not uploaded yet");
        assertThat(first.backedUpMinute()).contains(Minutes.lastOf(DAY));

        first.lackedOf(DAY + 1).clear();
        first.backUp();
        assertThat(first.backedUpMinute()).contains(Minutes.firstOf(DAY + 3));
    }

    @Test
    void aDayWhoseEndIsNotStoredYetIsBackedUpAsFarAsItsLastCheckpoint() throws IOException {
        first.publishThrough(Minutes.firstOf(DAY + 1));
        first.lackedOf(DAY).add(0);
        assertThatThrownBy(first::backUp).hasMessageContaining("is not uploaded yet");
        assertThat(first.backedUpMinute()).contains(PaperCluster.FIRST_MINUTE);
    }

    @Test
    void oldMarkersGoOnlyWhereNobodyCouldWantTheObjectBack() throws IOException {
        List<String> outdone = bucket.namesWith(".open.");
        List<String> oldMarks = bucket.namesWith(ReleaseMarks.FOLDER);
        first.publishThrough(first.nextMinute());
        first.backUp();
        List<String> lastCopies = List.of(
                new Checkpoint(first.nextMinute() - 9, "0123456789ab", false).planName(),
                new Checkpoint(Minutes.lastOf(DAY - 1), "0123456789ab", true).planName());
        Stream.of(outdone, oldMarks, lastCopies).forEach(bucket.oldVersions::addAll);
        first.nameAnotherStore();
        first.backUp();
        assertThat(bucket.oldVersions).containsExactlyInAnyOrderElementsOf(lastCopies);
    }

    @Test
    void aMarkMayBeRepeatedOnlyForTheSameRelease() {
        int next = first.nextMinute();
        assertThat(first.mark(2, 7).join()).isEmpty();
        assertThat(first.mark(2, 7).join()).as("by the next leader").isEmpty();
        assertThat(first.mark(2, 8).join()).as("with other counts").hasValue(next + 1);
        assertThat(first.mark(1, 7).join()).as("of fewer minutes").hasValue(next + 1);
        assertThat(first.mark(3, 7).join()).as("of more minutes").hasValue(next + 1);
        assertThat(first.mark(2, 7).join()).as("after those were refused").isEmpty();
    }

    @Test
    void aClusterThatDoesNotHaveTheFolderPublishesOnlyAsARehearsalAndLeavesNoMark() throws IOException {
        StoringCluster rehearsal = successorOn(DAY);
        assertThatThrownBy(rehearsal::backUp).isInstanceOf(FolderClaim.TakenException.class);
        first.publishThrough(Minutes.lastOf(DAY));
        assertThat(first.mark(1, 7).join()).isEmpty();
        Map<String, byte[]> before = Map.copyOf(bucket.objects);
        assertThatThrownBy(() -> rehearsal.mark(1, 8).join()).hasMessageContaining("take-over-store");
        rehearsal.paper.order(new AdminRequest.DeclareRehearsal());
        assertThat(rehearsal.mark(1, 8).join()).isEmpty();
        assertThat(bucket.objects).isEqualTo(before);
    }

    @Test
    void aMarkFailsIfAnyOfItsRequestsDoes() {
        List<String> before = bucket.namesWith(ReleaseMarks.FOLDER);
        for (int answered = 0; answered < 3; answered++) {
            bucket.failAfter(answered);
            assertThat(first.mark(1, 7)).isCompletedExceptionally();
        }
        assertThat(bucket.namesWith(ReleaseMarks.FOLDER)).isEqualTo(before);
        bucket.failAfter(3);
        assertThat(first.mark(1, 7)).as("without the second look at the claims").isCompletedExceptionally();
        bucket.heal();
        assertThat(first.mark(1, 7).join()).isEmpty();
        assertThat(bucket.namesWith(ReleaseMarks.FOLDER)).hasSize(2);
    }

    private StoringCluster successorOn(int day) {
        StoringCluster next = new StoringCluster(genesis, Minutes.lastOf(day), bucket, random);
        next.abandon(day);
        return next;
    }
}
