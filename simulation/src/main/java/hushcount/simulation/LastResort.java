package hushcount.simulation;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Trouble;
import hushcount.server.peer.PeerMethod;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.View;
import hushcount.simulation.machine.Network;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Two nodes of a ledger shard are in trouble, which heals or shifts at a random moment, while an operator gives an order that writes
 * them off. It must not be carried out once they are back, and may lose no event that is sent after it.
 *
 * @param carriesTrouble whether the order is the command's, or a bare one over HTTP
 */
record LastResort(Course course, boolean abandons, boolean carriesTrouble) {
    enum Course {
        REBOOT,
        CUT_OFF,
        /** No two of the shard's nodes can reach each other. Then the two can, but neither can call any other node. */
        SHIFT,
        /** The same, so shortly before the order that the two still count as up, but no longer hear of new views. */
        SHIFT_AT_THE_ORDER,
        /** The two have long been cut off. Just before the order they reach the controller for a moment, but no report gets through. */
        GLIMPSE
    }

    static final List<LastResort> ALL = Stream.of(Course.values())
            .flatMap(course -> Stream.of(false, true)
                    .flatMap(abandons ->
                            Stream.of(false, true).map(carries -> new LastResort(course, abandons, carries))))
            .toList();

    /** Somewhat longer than an order waits for the leases, so that it comes first in some runs. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(50);

    static LastResort of(long seed) {
        return ALL.get(Math.floorMod(seed, ALL.size()));
    }

    void strike(Stage stage) throws InterruptedException {
        World world = stage.world();
        Cluster cluster = stage.cluster();
        stage.awaitService();
        cluster.settle();
        String leader = cluster.insist(
                        "the status",
                        () -> cluster.any()
                                .ask(api -> api.services().link.status().get()))
                .controller();
        LedgerShard shard = world.pick(cluster.freshView().topology().ledgers().stream()
                .filter(any -> course == Course.REBOOT
                        || course == Course.CUT_OFF
                        || !any.placement().heldBy(leader))
                .toList());
        List<String> members = shard.placement().members();
        String survivor = members.contains(leader) ? leader : world.pick(members);
        List<String> two =
                members.stream().filter(node -> !node.equals(survivor)).toList();
        List<String> rest = Cluster.ids(cluster.nodes).stream()
                .filter(node -> !two.contains(node))
                .toList();
        world.note("  " + this + " on " + two + " of ledger " + shard.id());
        Operator operator = new Operator(stage, cluster.named(leader), shard.id(), survivor);
        // Only a minute's end withholds a release, and lets the day be abandoned.
        awaitSecond(world, 55);
        switch (course) {
            case REBOOT -> {
                two.forEach(node -> cluster.named(node).losePower());
                operator.racesAgainst(
                        () -> two.forEach(node -> cluster.named(node).start()));
            }
            case CUT_OFF -> {
                separate(world.network, two, rest);
                operator.racesAgainst(world.network::heal);
            }
            case GLIMPSE -> {
                separate(world.network, two, rest);
                world.sleep(LONGEST_WAIT);
                world.network.heal();
                two.forEach(node -> world.network.dropDials(rest, node));
                world.network.dropCalls(two, PeerMethod.REPORT);
                world.network.dropCalls(two, PeerMethod.CELL_REPORT);
                world.sleep(Duration.ofSeconds(10));
                separate(world.network, two, rest);
                CompletableFuture<Void> order = world.fork(() -> operator.insist(() -> false));
                world.sleep(LONGEST_WAIT);
                world.network.heal();
                order.join();
            }
            case SHIFT, SHIFT_AT_THE_ORDER -> {
                separate(world.network, members, members);
                world.sleep(Duration.ofSeconds(30));
                CompletableFuture<Void> order = world.fork(() -> {
                    world.sleep(Duration.ofMillis(
                            course == Course.SHIFT ? world.random.nextInt(5000) : world.random.nextInt(1100, 1900)));
                    operator.insist(() -> false);
                });
                world.network.heal();
                separate(world.network, List.of(survivor), two);
                rest.forEach(node -> world.network.dropDials(two, node));
                world.sleep(LONGEST_WAIT);
                world.network.heal();
                order.join();
            }
        }
        cluster.settle();
        // The other judges see only the minutes that are published.
        View view = cluster.freshView();
        for (Play play : stage.workload().plays) {
            world.check(
                    !play.isSurelyCounted() || view.standing(play.minute) != View.Unreadable.ABANDONED,
                    Promise.P2_EXACTLY_ONCE,
                    () -> play + " was acknowledged after its day was abandoned");
        }
    }

    private static void separate(Network network, List<String> some, List<String> others) {
        network.cut(some, others);
        network.cut(others, some);
    }

    private static void awaitSecond(World world, int second) throws InterruptedException {
        world.sleep(Duration.ofMillis(Math.floorMod(1000L * second - world.scheduler.nowMillis(), 60_000)));
    }

    private final class Operator {
        private final Stage stage;
        private final SimulatedNode desk;
        private final int shard;
        private final String survivor;

        Operator(Stage stage, SimulatedNode desk, int shard, String survivor) {
            this.stage = stage;
            this.desk = desk;
            this.shard = shard;
            this.survivor = survivor;
        }

        void racesAgainst(Runnable mending) throws InterruptedException {
            World world = stage.world();
            long mendedAtNanos = world.scheduler.nowNanos() + world.random.nextLong(LONGEST_WAIT.toNanos());
            CompletableFuture<Void> order = world.fork(() -> {
                world.sleep(Duration.ofSeconds(world.random.nextInt(9, 20)));
                insist(() -> world.scheduler.nowNanos() > mendedAtNanos && allHaveReported());
            });
            world.sleep(Duration.ofNanos(mendedAtNanos - world.scheduler.nowNanos()));
            world.note("The nodes are back");
            mending.run();
            order.join();
        }

        /** Sends the order again for as long as it is told to, as the command does. */
        void insist(BooleanSupplier troubleIsOver) throws InterruptedException {
            World world = stage.world();
            Trouble seen = carriesTrouble ? look() : Trouble.of(Trouble.Kind.NONE);
            AdminRequest order = abandons
                    ? new AdminRequest.AbandonDay(
                            LocalDate.ofEpochDay(Minutes.day(Minutes.of(world.scheduler.nowMillis()))),
                            seen.nodes(),
                            seen.kind().isHalt())
                    : new AdminRequest.DeclareLost(shard, survivor, seen.nodes());
            long endNanos = world.scheduler.nowNanos() + Cluster.PATIENCE.toNanos();
            while (world.scheduler.nowNanos() < endNanos) {
                boolean wasOver = troubleIsOver.getAsBoolean();
                int firstUnpublished = stage.publications().nextMinute();
                try {
                    desk.ask(api -> Cluster.give(api.services().link, order).get());
                    world.note("CARRIED OUT " + order);
                    stage.workload().mayLoseFrom(firstUnpublished);
                    world.check(!wasOver, Promise.NEEDED_ORDER, order::toString);
                    return;
                } catch (Refusal refusal) {
                    if (refusal.status() != 503) {
                        world.note("REFUSED " + order + ": " + refusal.getMessage());
                        return;
                    }
                }
                world.sleep(Duration.ofMillis(250));
            }
            throw new Stuck(order + " is neither carried out nor refused");
        }

        private boolean allHaveReported() {
            return desk.tryAsk(api -> api.services().link.status().get())
                    .filter(status -> status.nodes().stream()
                            .noneMatch(node -> List.of("silent", "gone").contains(node.state())))
                    .isPresent();
        }

        private Trouble look() throws InterruptedException {
            return Json.MAPPER.treeToValue(
                    stage.cluster()
                            .insist(
                                    "the trouble",
                                    () -> desk.ask(
                                            api -> Cluster.give(api.services().link, new AdminRequest.ShowTrouble())
                                                    .get())),
                    Trouble.class);
        }
    }
}
