package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.store.HeapShares;
import hushcount.server.view.HeapLender;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void aTokenThatFillsTheLaneLeavesOthersASmallShareEach() throws Exception {
        Admission admission = new Admission(32, 1600, 5000);
        admission.enter("greedy").reserve(1600);
        admission.enter("greedy").reserve(5000);
        IntStream.range(2, 32).forEach(_ -> admission.enter("greedy"));
        assertThatThrownBy(() -> admission.enter("greedy")).hasMessageContaining("too many");

        for (String token : List.of("a", "b", "c", "d")) {
            admission.enter(token).reserve(100);
            admission.enter(token);
            assertThatThrownBy(() -> admission.enter(token)).hasMessageContaining("too many");
        }
        assertThatThrownBy(() -> admission.enter("e")).hasMessageContaining("too many");
    }

    @Test
    void aRequestThatGrowsPastTheBudgetLeavesItToOthers() throws Exception {
        Admission admission = new Admission(2, 100, 300);
        Admission.Ticket growing = admission.enter("a");
        growing.reserve(100);
        growing.reserve(100);
        assertThatCode(() -> admission.enter("a").reserve(100)).doesNotThrowAnyException();
    }

    @Test
    void onTheLeastHeapAShareHoldsADownload() throws Exception {
        long heapBytes = 640L << 20;
        for (var lane : Map.of(RequestClass.READ, heapBytes / 8, RequestClass.STREAM, heapBytes / 16)
                .entrySet()) {
            Admission admission = new Lanes(new HeapShares(heapBytes)).of(lane.getKey());
            admission.enter("slow").reserve(lane.getValue());
            admission.enter("slow").reserve(lane.getValue());

            assertThatCode(() -> admission.enter("other").reserve(ReadEndpoints.SMALL_DOWNLOAD_HEAP_BYTES))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void oneRequestMayExceedTheBudgetAndTheNextWaitsForIt() throws Exception {
        Admission admission = new Admission(2, 100, 300);
        Admission.Ticket first = admission.enter("a");
        Admission.Ticket second = admission.enter("a");
        assertThatThrownBy(() -> admission.enter("a")).hasMessageContaining("too many");
        first.reserve(200);
        second.reserve(100);
        FutureTask<Boolean> growth = new FutureTask<>(() -> {
            second.reserve(1);
            return true;
        });
        startAndLetWait(growth);
        assertThat(growth).isNotDone();
        first.close();
        assertThat(growth.get()).isTrue();
        assertThatThrownBy(() -> second.reserve(200)).hasMessageContaining("too large");
    }

    @Test
    void aLargeLoanFollowsTheRequestThatIsBeyondTheBudgetAndComesBeforeTheNext() throws Exception {
        Admission admission = new Admission(3, 100, 300);
        Admission.Ticket first = admission.enter("a");
        first.reserve(200);
        FutureTask<Boolean> next = new FutureTask<>(() -> {
            admission.enter("a").reserve(200);
            return true;
        });
        FutureTask<HeapLender.Loan> loan = new FutureTask<>(() -> admission.lend(200));
        startAndLetWait(loan);
        assertThat(loan).isNotDone();
        first.close();
        try (HeapLender.Loan _ = loan.get()) {
            admission.enter("a").reserve(100);
            startAndLetWait(next);
            assertThat(next).isNotDone();
        }
        assertThat(next.get()).isTrue();
    }

    @Test
    void aLoanThatFitsTheBudgetLeavesRoomForALargeRequest() throws Exception {
        Admission admission = new Admission(2, 100, 300);
        try (HeapLender.Loan _ = admission.lend(100)) {
            assertThatCode(() -> admission.enter("a").reserve(300)).doesNotThrowAnyException();
        }
        assertThatCode(() -> admission.enter("a").reserve(100)).doesNotThrowAnyException();
    }

    @Test
    void whileAnalystsHoldAThirdOfTheHeapTheyWaitInEveryLaneAndIngestGoesOn() throws Exception {
        var heap = new HeapShares(1L << 30);
        var lanes = new Lanes(heap);
        Admission.Ticket largest = lanes.of(RequestClass.READ).enter("a");
        largest.reserve(heap.largestHttpRequest());
        Admission.Ticket events = lanes.of(RequestClass.INGEST).enter("producer");
        events.reserve(heap.allHttpRequests() - heap.largestHttpRequest());
        List<FutureTask<Boolean>> further = Stream.of(RequestClass.STREAM, RequestClass.INGEST)
                .map(lane -> new FutureTask<>(() -> {
                    lanes.of(lane).enter("b").reserve(1);
                    return true;
                }))
                .toList();

        further.forEach(AdmissionTest::startAndLetWait);
        assertThat(further).noneMatch(task -> task.state() == Future.State.SUCCESS);
        largest.close();
        for (FutureTask<Boolean> task : further) {
            assertThat(task.get()).isTrue();
        }
    }

    private static void startAndLetWait(Runnable task) {
        Thread waiter = Thread.ofPlatform().start(task);
        while (waiter.isAlive() && waiter.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
    }
}
