package hushcount.bench;

import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** For a benchmark that plays the controller to one service. */
public final class StandInController implements ClusterView {
    private final Semaphore reports = new Semaphore(0);
    private volatile Runnable listener = () -> {};
    private volatile View view;

    public StandInController(View first) {
        view = first;
    }

    public void show(View next) {
        view = next;
        listener.run();
    }

    /** Returns once the service has asked to report since the last call, or after that time. */
    public void awaitReport(Duration patience) throws InterruptedException {
        var _ = reports.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        reports.drainPermits();
    }

    @Override
    public View current() {
        return view;
    }

    @Override
    public void onChange(Runnable changed) {
        listener = changed;
    }

    @Override
    public Duration age() {
        return Duration.ZERO;
    }

    @Override
    public void reportSoon() {
        reports.release();
    }
}
