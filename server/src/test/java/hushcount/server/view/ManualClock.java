package hushcount.server.view;

import hushcount.env.Clock;
import java.time.Duration;

/** A clock that moves only when it is told to. */
public final class ManualClock implements Clock {
    private long nanos;

    public void advanceMillis(long millis) {
        nanos += Duration.ofMillis(millis).toNanos();
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return Duration.ofNanos(nanos).toMillis();
    }
}
