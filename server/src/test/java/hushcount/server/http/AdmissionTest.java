package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void aRequestThatGrowsPastTheBudgetLeavesItToOthers() throws Exception {
        Admission admission = new Admission(2, 100, 300);
        Admission.Ticket growing = admission.enter();
        growing.reserve(100);
        growing.reserve(100);
        assertThatCode(() -> admission.enter().reserve(100)).doesNotThrowAnyException();
    }

    @Test
    void oneRequestMayExceedTheBudgetAndTheNextWaitsForIt() throws Exception {
        Admission admission = new Admission(2, 100, 300);
        Admission.Ticket first = admission.enter();
        Admission.Ticket second = admission.enter();
        assertThatThrownBy(admission::enter).hasMessageContaining("too many");
        first.reserve(200);
        second.reserve(100);
        FutureTask<Boolean> growth = new FutureTask<>(() -> {
            second.reserve(1);
            return true;
        });
        Thread waiter = Thread.ofPlatform().start(growth);
        while (waiter.isAlive() && waiter.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        assertThat(growth).isNotDone();
        first.close();
        assertThat(growth.get()).isTrue();
        assertThatThrownBy(() -> second.reserve(200)).hasMessageContaining("too large");
    }
}
