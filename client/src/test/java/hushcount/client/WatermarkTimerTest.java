package hushcount.client;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.Watermark;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WatermarkTimerTest {
    private final List<Watermark> sent = new CopyOnWriteArrayList<>();

    private boolean programFails;

    private void runAndEnd(String source, boolean isStranded, int failures) {
        Backlog backlog = new Backlog() {
            @Override
            public Watermark.Reach reach() {
                return new Watermark.Reach(7, 1, 2);
            }

            @Override
            public boolean isStranded() {
                return isStranded;
            }
        };
        WatermarkTimer timer = new WatermarkTimer(source, backlog, request -> {
            sent.add(Watermark.decode(request));
            return sent.size() <= failures
                    ? CompletableFuture.failedFuture(new IOException("no leader"))
                    : CompletableFuture.completedFuture(new byte[0]);
        });
        if (programFails) {
            timer.noteFailure();
        }
        var _ = timer.end();
        timer.start();
        timer.endAndWait();
    }

    private List<String> flags() {
        return sent.stream()
                .map(one -> (one.isFirst() ? "first" : "") + (one.isLast() ? "last" : ""))
                .toList();
    }

    @Test
    void aNamedSourceSpeaksAtItsStartAndItsEnd() {
        runAndEnd("plays", false, 0);

        assertThat(flags()).containsExactly("first", "last");
        assertThat(sent).allMatch(one -> one.reach().equals(new Watermark.Reach(7, 1, 2)));
    }

    @Test
    void itIsNewUntilItHasBeenAnswered() {
        runAndEnd("plays", false, 2);

        assertThat(flags()).containsExactly("first", "firstlast", "firstlast");
    }

    @Test
    void oneThatHasFailedDoesNotSayThatItEnds() {
        runAndEnd("plays", true, 0);
        programFails = true;
        runAndEnd("plays", false, 0);

        assertThat(flags()).containsExactly("first", "first");
    }

    @Test
    void aShortRunWithoutANameSaysNothing() {
        runAndEnd("", false, 0);

        assertThat(sent).isEmpty();
    }
}
