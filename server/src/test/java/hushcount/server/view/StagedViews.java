package hushcount.server.view;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** The views of a test that plays the controller. */
public abstract class StagedViews implements ClusterView {
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile View view;
    private volatile Optional<RealTime> realTime = Optional.empty();
    private volatile RowAllowance rowAllowance = RowAllowance.UNLIMITED;
    private volatile Duration age = Duration.ZERO;

    @Override
    public View current() {
        return view;
    }

    @Override
    public final Duration age() {
        return age;
    }

    @Override
    public final RealTime realTime(Clock machine) {
        return realTime.orElseGet(() -> RealTime.at(machine.currentTimeMillis()));
    }

    public final void setRealTime(RealTime told) {
        realTime = Optional.of(told);
    }

    @Override
    public final RowAllowance rowAllowance() {
        return rowAllowance;
    }

    public final void setRowAllowance(RowAllowance told) {
        rowAllowance = told;
    }

    public final void setAge(Duration unconfirmed) {
        age = unconfirmed;
    }

    @Override
    public final void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public final void reportSoon() {}

    protected final long nextVersion() {
        return view == null ? 1 : view.version() + 1;
    }

    protected final void show(View next) {
        view = next;
        listeners.forEach(Runnable::run);
    }
}
