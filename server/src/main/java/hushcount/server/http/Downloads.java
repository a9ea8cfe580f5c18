package hushcount.server.http;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets each token have only a few downloads at work, while its others wait in order. Downloads that are at work share the {@link Turns}.
 * If a busy node began all that came, each would take so long that its reader gave up, and none would end.
 */
final class Downloads {
    private static final class Line {
        final Semaphore free;
        int members;

        Line(int places) {
            free = new Semaphore(places, true);
        }
    }

    private final int placesOfToken;
    private final Duration patience;
    private final Map<String, Line> byToken = new ConcurrentHashMap<>();

    Downloads(int placesOfToken, Duration patience) {
        this.placesOfToken = placesOfToken;
        this.patience = patience;
    }

    /** Waits for a place, or refuses with 429. The result gives the place back, and must run once. */
    Runnable enter(String token) throws InterruptedException {
        Line line = byToken.compute(token, (_, present) -> {
            Line joined = present != null ? present : new Line(placesOfToken);
            joined.members++;
            return joined;
        });
        boolean hasPlace = false;
        try {
            hasPlace = line.free.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        } finally {
            if (!hasPlace) {
                leave(token);
            }
        }
        if (!hasPlace) {
            throw Admission.busy();
        }
        return () -> {
            line.free.release();
            leave(token);
        };
    }

    private void leave(String token) {
        byToken.computeIfPresent(token, (_, line) -> --line.members == 0 ? null : line);
    }
}
