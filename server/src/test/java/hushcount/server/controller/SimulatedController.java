package hushcount.server.controller;

import hushcount.privacy.DaySecret;
import hushcount.server.cluster.AdminRequest;
import hushcount.server.cluster.NodeReport;
import hushcount.server.cluster.View;
import hushcount.server.config.Genesis;
import hushcount.server.config.Json;
import java.util.HexFormat;
import java.util.Optional;
import java.util.SplittableRandom;

/** The controller's decisions and log, for the simulation. A change is decided now and may be committed much later. */
public final class SimulatedController {
    private final SplittableRandom random;
    private ControllerState state;
    private Census census = new Census();

    public SimulatedController(Genesis genesis, long nowMillis, SplittableRandom random) {
        this.random = random;
        this.state = Calendar.create(genesis, nowMillis);
    }

    public View view() {
        return state.view();
    }

    /** The present view as a node gets it: as a patch to the one that it has. */
    public View viewAfter(View known) {
        return Json.read(Json.write(ViewPatch.between(known, view())), ViewPatch.class)
                .applyTo(known);
    }

    public void changeLeader() {
        census = new Census();
    }

    public void hear(NodeReport report, long steadyMillis) {
        census.advance(steadyMillis, state.topology().roster());
        census.hear(report);
    }

    /** The leader's next change, if any, as the act of committing it. */
    public Optional<Runnable> decide(long nowMillis, long steadyMillis) {
        census.advance(steadyMillis, state.topology().roster());
        return Calendar.publish(state, census)
                .or(() -> Calendar.freeze(
                        state,
                        nowMillis,
                        () -> Optional.of(state.policy().settings().privacy()),
                        this::secret))
                .or(() -> Planner.listChildren(state, census).filter(_ -> random.nextBoolean()))
                .or(() -> Planner.next(
                        state, census, state.topology().roster().controller().target()))
                .map(next -> Change.between(state, next, null))
                .map(change -> () -> state = change.applyTo(state).orElse(state));
    }

    public void order(AdminRequest request, long nowMillis) {
        state = new Administration(state, census, nowMillis, false, (_, _) -> Optional.empty())
                .decide(request)
                .next();
    }

    public String whyWithheld() {
        Diagnosis diagnosis = new Diagnosis(state, census);
        return diagnosis.withheld() + " " + diagnosis.problems();
    }

    private DaySecret secret() {
        byte[] bytes = new byte[32];
        random.nextBytes(bytes);
        return new DaySecret(HexFormat.of().formatHex(bytes));
    }
}
