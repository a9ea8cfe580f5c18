package hushcount.server.shuffle.feed;

import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Share;
import hushcount.server.shuffle.outbox.SliceBytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldCreditsTest {
    private static final int MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource({"1, 2", "4, 2", "8, 4", "64, 8"})
    void aBacklogIsDeliveredInPiecesThatSuitTheNodesMemory(long memoryGib, int deliveredMib) {
        List<Ask> asks = IntStream.range(0, 20)
                .mapToObj(ledger -> new Ask("n1", Cursor.first(ledger, NOON), new int[] {0}, false))
                .toList();
        List<Share> mebibyte = List.of(new Share(0, List.of(new SliceBytes(new byte[MIB], 0, MIB))));
        CompletableFuture<Delivery> delivery = new CompletableFuture<>();
        FeedThread unstarted = new FeedThread(Environment.SYSTEM, "feed", () -> FeedThread.NEVER);

        HeldCredits.Held held = new HeldCredits(unstarted, memoryGib << 30)
                .hold(new Credit("n2", 0, 0, Delivery.STREAM_BYTES, asks), delivery);
        IntStream.range(0, asks.size()).forEach(ask -> held.note(ask, HeldCredits.News.BACKLOG));
        held.deliver(ask -> new Rows(asks.get(ask).from(), 0, "n1", mebibyte));

        assertThat(delivery.resultNow().rowBytes()).isEqualTo(deliveredMib * MIB);
    }
}
