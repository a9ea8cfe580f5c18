package hushcount.simulation;

import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.MaintenanceStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One node ails, and a judge is asked about another. If the judge says that it can be spared, verdicts and releases must go on without it. */
record Sparing(Judge judge, Ailment ailment) {
    enum Judge {
        STATUS_WAIT {
            @Override
            BooleanSupplier ask(Stage stage, SimulatedNode node) {
                long askedNanos = stage.world().scheduler.nowNanos();
                return () -> {
                    Duration waited = Duration.ofNanos(stage.world().scheduler.nowNanos() - askedNanos);
                    return stage.cluster()
                            .status()
                            .filter(status -> status.settled() && status.isNewerThan(waited))
                            .isPresent();
                };
            }
        },
        MAINTENANCE {
            @Override
            BooleanSupplier ask(Stage stage, SimulatedNode node) {
                order(node, new AdminRequest.BeginMaintenance(List.of(node.id()), Duration.ofHours(1)));
                return () -> stage.cluster()
                                .status()
                                .filter(status -> !status.controller().equals(node.id()))
                                .isPresent()
                        && order(node, new AdminRequest.ShowMaintenance())
                                .map(answer -> Json.MAPPER.treeToValue(answer, MaintenanceStatus.class))
                                .filter(marks -> marks.until().containsKey(node.id())
                                        && marks.waitingFor().isEmpty())
                                .isPresent();
            }
        },
        /** As the chart's disruption budget does. */
        READINESS {
            @Override
            BooleanSupplier ask(Stage stage, SimulatedNode node) {
                return () -> stage.all().stream()
                        .allMatch(any -> any.tryAsk(api -> api.services().ready.getAsBoolean()
                                        && api.services()
                                                .soundness
                                                .impairmentsToDeclare()
                                                .get()
                                                .isEmpty())
                                .orElse(false));
            }
        },
        DRAIN {
            @Override
            BooleanSupplier ask(Stage stage, SimulatedNode node) {
                order(node, new AdminRequest.Drain(node.id()));
                return () -> stage.cluster()
                        .status()
                        .filter(status -> status.nodes().stream()
                                .noneMatch(member -> member.id().equals(node.id())))
                        .isPresent();
            }
        };

        /** Puts the question, and returns what tells whether the answer is yes by now. */
        abstract BooleanSupplier ask(Stage stage, SimulatedNode node);
    }

    enum Ailment {
        NONE,
        DEATH,
        FULL_DISK,
        FULL_MEMORY,
        SLOW_CLOCK,
        HUNG_DISK,
        FAILING_WRITES,
        CUT_LINK,
        DROPPED_DIALS;

        /** Strikes the first of these nodes. A link is cut to the second. */
        void begin(Stage stage, List<SimulatedNode> nodes) throws InterruptedException {
            SimulatedNode victim = nodes.getFirst();
            switch (this) {
                case NONE -> {}
                case DEATH -> victim.losePower();
                case FULL_DISK -> victim.disk.leaveFree(10_000_000);
                case FULL_MEMORY -> victim.machine.residentBytes = victim.machine.memoryBytes;
                case SLOW_CLOCK ->
                    victim.machine.clockErrorMillis = -Duration.ofHours(1).toMillis();
                case HUNG_DISK, FAILING_WRITES, CUT_LINK, DROPPED_DIALS -> {
                    Defect.valueOf(name()).begin(stage, nodes);
                    stage.world().sleep(TIME_TO_SHOW);
                }
            }
        }

        static void end(World world, SimulatedNode victim) {
            Defect.end(world, victim);
            victim.disk.leaveFree(Long.MAX_VALUE);
            victim.machine.residentBytes = 0;
            victim.machine.clockErrorMillis = 0;
            victim.start();
        }
    }

    static final List<Sparing> ALL = Stream.of(Judge.values())
            .flatMap(judge -> Stream.of(Ailment.values()).map(ailment -> new Sparing(judge, ailment)))
            .toList();

    /** A disk or a link is known to be bad only once something has waited for it. */
    private static final Duration TIME_TO_SHOW = Duration.ofSeconds(10);

    private static final Duration FOR_ANSWER = Duration.ofSeconds(40);

    static Sparing of(long seed) {
        return ALL.get(Math.floorMod(seed, ALL.size()));
    }

    void strike(Stage stage) throws InterruptedException {
        World world = stage.world();
        stage.awaitService();
        stage.cluster().settle();
        List<SimulatedNode> nodes = stage.shuffled();
        SimulatedNode spared = nodes.getLast();
        world.note("  " + this + " on " + Cluster.ids(nodes));
        ailment.begin(stage, nodes);
        if (!world.await(FOR_ANSWER, judge.ask(stage, spared))) {
            world.note("The ailment is mended");
            Ailment.end(world, nodes.getFirst());
            world.sleep(FOR_ANSWER);
            if (!world.await(Cluster.PATIENCE, judge.ask(stage, spared))) {
                throw new Stuck(
                        spared.id() + " is never spared: " + stage.cluster().status());
            }
        }
        world.note("SPARED " + spared.id());
        stage.cluster().nodes.remove(spared);
        spared.stop();
        stage.awaitService();
        Ailment.end(world, nodes.getFirst());
        if (judge != Judge.DRAIN) {
            stage.cluster().nodes.add(spared);
            spared.start();
            stage.cluster().order(new AdminRequest.EndMaintenance(List.of()));
        }
    }

    /** Empty if it is refused. */
    private static Optional<JsonNode> order(SimulatedNode node, AdminRequest request) {
        return node.tryAsk(api -> Cluster.give(api.services().link, request).get());
    }
}
