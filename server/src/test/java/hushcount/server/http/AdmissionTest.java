package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.cluster.Refusal;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void anOversizedRequestRunsAloneAndOthersWaitForIt() throws Exception {
        Admission admission = new Admission(2, 100);
        Admission.Ticket large = admission.enter();
        Admission.Ticket small = admission.enter();
        assertThatThrownBy(admission::enter).isInstanceOf(Refusal.class);
        large.reserve(500);
        FutureTask<Void> waiting = new FutureTask<>(() -> {
            small.reserve(60);
            return null;
        });
        Thread.startVirtualThread(waiting);
        large.close();
        waiting.get();

        Admission.Ticket growing = admission.enter();
        growing.reserve(40);
        assertThatThrownBy(() -> growing.reserve(1)).isInstanceOf(Refusal.class);
    }
}
