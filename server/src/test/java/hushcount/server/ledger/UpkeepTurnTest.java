package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Urgency;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UpkeepTurnTest {
    @Test
    void aFollowerThatHoldsTheTurnRanksWithTheVerdicts() throws Exception {
        var priority = new AtomicInteger();
        try (ExecutorService follower = Executors.newSingleThreadExecutor(Urgency.BULK.daemons("follower"))) {
            follower.submit(() -> {
                        new UpkeepTurn().takeUrgently(() -> {
                            priority.set(Thread.currentThread().getPriority());
                            return true;
                        });
                        return null;
                    })
                    .get();
        }

        assertThat(priority).hasValue(Urgency.VERDICT.priority());
    }
}
