package hushcount.server.control.placement;

import hushcount.server.control.placement.Mover.Cargo;
import hushcount.server.control.placement.Mover.Throttle;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Duty;
import hushcount.server.control.state.Shift;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shifts leads and copies from the busiest nodes to idler ones. Every batch needs every shard, so the busiest node sets the rate.
 *
 * <p>A node takes work only if it will then still be clearly idler than the giver is now, and
 * both are measured anew before they give or take more. For example, a node at 90% gives its lead to a follower at 50%, which
 * expects 65% with it. Nodes that are all equally busy shift nothing, however busy they are.
 */
final class ShiftPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(ShiftPlanner.class);

    /** Below this a node holds nobody up, and its figure says more of its compiler than of its machine. */
    private static final double LEAST_PERCENT = 70;

    /** A node gives work away only while it is so many times as busy as the mean. Equal machines differ by less. */
    private static final double LEAST_OVER_MEAN = 1.2;

    /** The same for what the taker would be, and the leader that sends it a copy. */
    private static final double LEAST_OVER_TAKER = 1.15;

    /** While a leader sends a copy's files, that costs it about as much as following so many shards. */
    private static final double SENDING_COST = 2;

    /**
     * A node may turn from giving to taking once. With each further turn it counts the work as so many times dearer, so a ring ends
     * even if the costs are far off.
     */
    private static final double DOUBT = 3;

    private static final Throttle ONE_AT_A_TIME = new Throttle(1, 1, 1);

    record Plan(List<LedgerShard> ledgers, List<Placement> counters, List<Shift> shifts) {}

    private record Account(String node, Duty duty) {}

    /** @param at the shard's place in its list */
    private record Offer(Duty duty, int at, double weight, String from, String to) {}

    private final Topology topology;
    private final NodeReports nodeReports;
    private final NodePool pool;
    private final List<LedgerShard> ledgers;
    private final List<Placement> counters;
    private final Map<Account, Shift> shifts = new LinkedHashMap<>();
    private final int minute;
    private final Predicate<LedgerShard> isHealthy;
    private final Function<LedgerShard, Cargo> cargo;
    private final BusyForecast busy;
    private final LeadPlanner leads;
    private final CounterPlanner counterRules;
    private final SharedFileCopies sharedFiles;
    private final Mover ledgerMover;
    private final Mover counterMover;

    /** @param topology with this round's other changes */
    ShiftPlanner(
            ControllerState state,
            Topology topology,
            NodeReports nodeReports,
            NodePool pool,
            Predicate<LedgerShard> isHealthy,
            Function<LedgerShard, Cargo> cargo) {
        this.topology = topology;
        this.nodeReports = nodeReports;
        this.pool = pool;
        this.isHealthy = isHealthy;
        this.cargo = cargo;
        ledgers = new ArrayList<>(topology.ledgers());
        counters = new ArrayList<>(topology.counters());
        pool.shifts().forEach(this::record);
        minute = state.progress().nextMinute();
        busy = new BusyForecast(topology, pool.forShards(), nodeReports);
        leads = new LeadPlanner(ledgers, nodeReports, pool);
        counterRules = new CounterPlanner(state, nodeReports, pool);
        sharedFiles = new SharedFileCopies(state, nodeReports);
        ledgerMover = pool.mover(Duty.LEDGER_COPY, ONE_AT_A_TIME);
        counterMover = pool.mover(Duty.COUNTER_COPY, ONE_AT_A_TIME);
    }

    Plan plan() {
        forgetOutgrownLeads();
        // Only a node that takes work changes while it waits in the queue, and it has its turn in a later round.
        Map<String, Double> turns = new HashMap<>();
        Queue<String> givers = new PriorityQueue<>(Comparator.comparingDouble(node -> -turns.getOrDefault(node, 0.0)));
        if (!nodeReports.isAnyUnderMaintenance() && !MassRestart.isUnderWay(topology, nodeReports)) {
            busy.nodes().forEach(node -> turns.put(node, busy.leastWith(node, 0)));
            busy.nodes().stream().filter(this::mayGive).forEach(givers::add);
        }
        while (!givers.isEmpty()) {
            String giver = givers.remove();
            if (mayGive(giver) && bestOffer(giver).filter(this::shift).isPresent()) {
                turns.put(giver, busy.leastWith(giver, 0));
                givers.add(giver);
            }
        }
        return new Plan(List.copyOf(ledgers), List.copyOf(counters), List.copyOf(shifts.values()));
    }

    /**
     * Shards grow all day. A node that leads more than is planned lacks the room to stand in for others, and a restart waits for it. So
     * its shards' nodes lose their records, and evening out takes the leads back.
     */
    private void forgetOutgrownLeads() {
        ledgers.stream()
                .map(shard -> shard.placement().target())
                .filter(members -> shiftOf(members.getFirst(), Duty.LEAD).given() < -Loads.TOLERANCE
                        && leads.leadsMoreThanPlanned(members.getFirst()))
                .flatMap(List::stream)
                .toList()
                .forEach(node -> shifts.remove(new Account(node, Duty.LEAD)));
    }

    private boolean mayGive(String node) {
        return isTooBusy(node) || Stream.of(Duty.values()).anyMatch(duty -> mayReturn(node, duty));
    }

    /** Slowness often passes, so a node that took work gives it back as soon as the other would manage. An idle cluster shows no speeds. */
    private boolean mayReturn(String node, Duty duty) {
        return shiftOf(node, duty).given() < -Loads.TOLERANCE && busy.mean() >= LEAST_PERCENT / 2;
    }

    private boolean isTooBusy(String node) {
        return busy.leastWith(node, 0) > Math.max(LEAST_PERCENT, LEAST_OVER_MEAN * busy.mean());
    }

    /** A lead goes first: that copies no file, and no batch waits for a slow follower. So copies wait until its heirs are measured. */
    private Optional<Offer> bestOffer(String giver) {
        boolean awaitsHeir = leadOffers(giver)
                .anyMatch(offer -> nodeReports.busyPercent(offer.to).isEmpty());
        return best(leadOffers(giver))
                .or(() -> best(awaitsHeir ? Stream.empty() : Stream.concat(ledgerOffers(giver), counterOffers(giver))));
    }

    private Optional<Offer> best(Stream<Offer> offers) {
        return offers.filter(this::pays)
                .filter(this::isAllowed)
                .min(Comparator.<Offer>comparingDouble(
                                offer -> Math.max(busy.usualWith(offer.from, -cost(offer)), takersPercent(offer)))
                        .thenComparingDouble(this::takersPercent));
    }

    private Stream<Offer> leadOffers(String giver) {
        return IntStream.range(0, ledgers.size())
                .filter(at -> membersAt(at).getFirst().equals(giver))
                .boxed()
                .flatMap(at -> membersAt(at).stream()
                        .skip(1)
                        .map(to -> new Offer(Duty.LEAD, at, ledgers.get(at).share(), giver, to)));
    }

    private Stream<Offer> ledgerOffers(String giver) {
        return IntStream.range(0, ledgers.size())
                .filter(at -> membersAt(at).indexOf(giver) > 0 && !isWayBack(at, giver))
                .boxed()
                .flatMap(at -> neighbours(giver)
                        .map(to ->
                                new Offer(Duty.LEDGER_COPY, at, ledgers.get(at).share(), giver, to)));
    }

    /** A lead can only return to a node with a copy. So one that gave a lead keeps a copy of some shard that its taker leads. */
    private boolean isWayBack(int at, String giver) {
        String leader = membersAt(at).getFirst();
        return shiftOf(giver, Duty.LEAD).given() > Loads.TOLERANCE
                && shiftOf(leader, Duty.LEAD).given() < -Loads.TOLERANCE
                && IntStream.range(0, ledgers.size())
                        .filter(other -> other != at)
                        .mapToObj(this::membersAt)
                        .noneMatch(members -> members.getFirst().equals(leader) && members.contains(giver));
    }

    private Stream<Offer> counterOffers(String giver) {
        return IntStream.range(0, counters.size())
                .filter(at -> counters.get(at).heldBy(giver))
                .boxed()
                .flatMap(at -> neighbours(giver).map(to -> new Offer(Duty.COUNTER_COPY, at, 1, giver, to)));
    }

    private Stream<String> neighbours(String node) {
        return busy.nodes().stream()
                .filter(other -> pool.cells().cellOf(other) == pool.cells().cellOf(node));
    }

    private List<String> membersAt(int at) {
        return ledgers.get(at).placement().target();
    }

    private boolean pays(Offer offer) {
        // All nodes are busier at the same point of a minute, so only like figures compare.
        double givers = busy.usualWith(offer.from, 0);
        double takers = takersPercent(offer);
        double senders = offer.duty == Duty.LEDGER_COPY
                ? busy.usualWith(membersAt(offer.at).getFirst(), SENDING_COST)
                : 0;
        boolean relieves = isTooBusy(offer.from) && LEAST_OVER_TAKER * takers < givers;
        boolean returns = mayReturn(offer.from, offer.duty)
                && shiftOf(offer.to, offer.duty).given() > Loads.TOLERANCE
                && takers < Math.min(givers, LEAST_OVER_MEAN * busy.mean());
        return (relieves || returns) && (senders < LEAST_PERCENT || LEAST_OVER_TAKER * senders < givers);
    }

    private double takersPercent(Offer offer) {
        int turns = shiftOf(offer.to, offer.duty).taking(0, minute).turns();
        return busy.usualWith(offer.to, cost(offer) * Math.pow(DOUBT, Math.max(0, turns - 1)));
    }

    private double cost(Offer offer) {
        return offer.duty == Duty.LEAD
                ? busy.costOfLeading(ledgers.get(offer.at))
                : busy.costOf(offer.duty, offer.weight);
    }

    /** A shard changes once in a round. */
    private boolean isAllowed(Offer offer) {
        if (offer.duty == Duty.COUNTER_COPY) {
            Placement placement = counters.get(offer.at);
            return counterMover.mayReplace(placement, offer.from, offer.to, counterRules.cargo(placement))
                    && counterRules.losesNothingByMoving(offer.at, placement.members());
        }
        LedgerShard shard = ledgers.get(offer.at);
        return shard.equals(topology.ledgers().get(offer.at))
                && isHealthy.test(shard)
                && (offer.duty == Duty.LEAD
                        ? leads.mayTake(offer.to, shard) && !hasOnlyShedCopies(offer.to)
                        : ledgerMover.mayReplace(shard.placement(), offer.from, offer.to, cargo.apply(shard))
                                && !sharedFiles.lacksSome(offer.to));
    }

    /** Such a node looks idle at a light load, but has shown that one lead is all that it manages. */
    private boolean hasOnlyShedCopies(String node) {
        return shiftOf(node, Duty.LEDGER_COPY).given() > Loads.TOLERANCE
                && shiftOf(node, Duty.LEAD).given() < Loads.TOLERANCE;
    }

    /** Returns false if the move must wait its turn. */
    private boolean shift(Offer offer) {
        if (!begin(offer)) {
            return false;
        }
        LOG.info(
                "Shifting {} from {}, which is about {}% busy, to {}, which is about {}% busy",
                describe(offer),
                offer.from,
                Math.round(busy.leastWith(offer.from, 0)),
                offer.to,
                Math.round(busy.usualWith(offer.to, 0)));
        busy.add(offer.from, -cost(offer));
        busy.add(offer.to, cost(offer));
        double evenWeights = offer.weight / offer.duty.evenWeight(topology);
        record(shiftOf(offer.from, offer.duty).giving(evenWeights, minute));
        record(shiftOf(offer.to, offer.duty).taking(evenWeights, minute));
        return true;
    }

    private Shift shiftOf(String node, Duty duty) {
        return shifts.getOrDefault(new Account(node, duty), Shift.none(node, duty));
    }

    private void record(Shift shift) {
        shifts.put(new Account(shift.node(), shift.duty()), shift);
    }

    private boolean begin(Offer offer) {
        if (offer.duty == Duty.COUNTER_COPY) {
            Placement old = counters.get(offer.at);
            counters.set(offer.at, counterMover.replace(old, offer.from, offer.to, counterRules.cargo(old)));
            return counters.get(offer.at).moving();
        }
        LedgerShard old = ledgers.get(offer.at);
        ledgers.set(
                offer.at,
                offer.duty == Duty.LEAD
                        ? leads.shiftTo(offer.to, old)
                        : old.with(ledgerMover.replace(old.placement(), offer.from, offer.to, cargo.apply(old))));
        return !ledgers.get(offer.at).equals(old);
    }

    private String describe(Offer offer) {
        return switch (offer.duty) {
            case LEAD -> "the lead of ledger " + ledgers.get(offer.at).id();
            case LEDGER_COPY -> "a copy of ledger " + ledgers.get(offer.at).id();
            case COUNTER_COPY -> "a copy of counter " + offer.at;
        };
    }
}
