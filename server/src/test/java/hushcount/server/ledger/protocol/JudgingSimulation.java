package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.FIELDS;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Three copies of a shard over a log that is far worse than Raft's. All copies see the same entries in the same order, and
 * nothing else is promised: any copy may propose at any time, and a proposal may be refused, dropped, repeated or overtaken. A
 * seed fixes every choice, and an {@link Oracle} checks every verdict and row.
 *
 * <p>The methods that are not private are the places where a test plants a bug.
 */
class JudgingSimulation implements AutoCloseable {
    enum Fault {
        /** Requests go to another copy, while the old leader's proposals are still on their way. */
        NEW_LEADER,
        /** The same, and they never arrive. The old leader hears of it only later. */
        LOST_TERM,
        /** A copy that was deposed gets a request. */
        STALE_LEADER,
        REFUSED_PROPOSAL,
        /** The proposals after it still arrive. */
        DROPPED_PROPOSAL,
        /** Its proposer is told that it failed, and it is logged all the same. */
        DOUBTED_PROPOSAL,
        REPEATED_PROPOSAL,
        OVERTAKEN_PROPOSAL,
        LEADER_CRASHES,
        ALL_CRASH,
        SHORT_MEMORY,
        /** A copy erases by its clock, and the leader's requests carry a time that lags. */
        ERASURE_BY_CLOCK,
        SPLIT
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Proposal(SimulatedCopy from, Judging proposer, Position position, byte[] entry) {}

    private static final int COPIES = 3;
    private static final int MOST_WAITING = 4;
    private static final int MOST_STEPS_TO_SETTLE = 20_000;

    final List<SimulatedCopy> copies = new ArrayList<>();
    /** A copy that only applies, so that the oracle hears of each entry as it is logged. */
    final Committed witness;

    private final SplittableRandom random;
    private final Workload workload;
    private final Oracle oracle;
    private final List<Proposal> pending = new ArrayList<>();
    private final List<Proposal> log = new ArrayList<>();
    private final List<Proposal> unreportedLosses = new ArrayList<>();
    private SimulatedCopy leader;
    private int waiting;
    private int answered;
    private int splitChild;
    private long lagMillis;

    JudgingSimulation(Path directory, long seed) throws IOException {
        random = new SplittableRandom(seed);
        workload = new Workload(random.split());
        oracle = new Oracle(workload.timeMillis);
        Origin origin = Fixtures.origin(Minutes.of(workload.timeMillis), 0);
        witness = Committed.empty(Fixtures.GENESIS, origin, origin.shards().getFirst());
        for (int copy = 0; copy < COPIES; copy++) {
            copies.add(new SimulatedCopy(directory.resolve("copy-" + copy), origin, this::proposed, random.split()));
        }
        leader = copies.getFirst();
    }

    Set<Verdict> verdictsSeen() {
        return oracle.seen;
    }

    /** Takes steps, with a random fault about once in so many. */
    void run(int steps, int stepsToAFault) throws IOException {
        for (int step = 0; step < steps; step++) {
            if (random.nextInt(stepsToAFault) == 0) {
                strike(Fault.values()[random.nextInt(Fault.values().length)]);
            }
            step();
        }
    }

    void runCalmly(int steps) throws IOException {
        for (int step = 0; step < steps; step++) {
            step();
        }
    }

    void letCapsRise() {
        workload.capsRise = true;
    }

    /** Ends the faults. The leader must then answer again, and once all is sealed, the rows must be the reference's. */
    void finish() throws IOException {
        settle();
        lagMillis = 0;
        int before = answered;
        submit(leader, true);
        settle();
        workload.timeMillis += Duration.ofMinutes(10).toMillis();
        submit(leader, false);
        settle();
        assertThat(answered - before).as("answers after the faults").isEqualTo(2);
        oracle.compareRows();
    }

    @Override
    public void close() {
        copies.forEach(SimulatedCopy::close);
    }

    final void strike(Fault fault) throws IOException {
        SimulatedCopy any = copies.get(random.nextInt(COPIES));
        switch (fault) {
            case NEW_LEADER -> leader = another();
            case LOST_TERM -> {
                unreportedLosses.addAll(pending);
                pending.clear();
                leader = another();
            }
            case STALE_LEADER -> submit(another(), true);
            case REFUSED_PROPOSAL -> takeAny().ifPresent(this::reportLost);
            case DROPPED_PROPOSAL -> takeAny().ifPresent(unreportedLosses::add);
            case DOUBTED_PROPOSAL -> anyOf(pending).ifPresent(this::reportLost);
            case REPEATED_PROPOSAL ->
                anyOf(log.subList(random.nextInt(log.size() + 1), log.size())).ifPresent(this::commit);
            case OVERTAKEN_PROPOSAL -> takeAny().ifPresent(this::commit);
            case LEADER_CRASHES -> leader.crash();
            case ALL_CRASH -> {
                for (SimulatedCopy copy : copies) {
                    copy.crash();
                }
            }
            case SHORT_MEMORY -> {
                SimulatedCopy copy = random.nextBoolean() ? leader : any;
                copy.allowance = random.nextInt(3) == 0 ? 1L << 40 : random.nextLong(60_000);
                copy.mailbox.add(copy.judging::step);
            }
            case ERASURE_BY_CLOCK -> {
                any.keepFrom(workload.firstKeptDay());
                any.tendFiles();
                lagMillis = lagMillis == 0 ? Duration.ofMinutes(50).toMillis() : 0;
            }
            case SPLIT -> splitChild = splitChild == 0 ? 2 : splitChild;
        }
    }

    void proposed(SimulatedCopy from, Position position, byte[] entry) {
        pending.add(new Proposal(from, from.judging, position, entry));
    }

    /** The bytes that the log keeps for a proposal. */
    byte[] asLogged(byte[] entry) {
        return entry;
    }

    void tellOfLoss(Judging proposer, Position position) {
        proposer.lost(position);
    }

    EventBatch batchOf(List<Event> events, Stamp stamp) {
        return Fixtures.batch(FIELDS, events, stamp);
    }

    private void step() throws IOException {
        SimulatedCopy copy = random.nextBoolean() ? leader : copies.get(random.nextInt(COPIES));
        int choice = random.nextInt(100);
        if (choice < 12) {
            if (waiting < MOST_WAITING) {
                workload.passTime();
                submit(leader, choice > 1);
            }
        } else if (choice < 16) {
            copy.tendFiles();
        } else if (choice < 17) {
            if (random.nextInt(3) == 0) {
                copy.takeSnapshot();
            }
        } else if (choice < 19) {
            if (!unreportedLosses.isEmpty()) {
                reportLost(unreportedLosses.removeFirst());
            }
        } else {
            var _ = makeProgress(copy, choice % 5);
        }
    }

    /** Takes the step of that kind, or else the next kind that has one to take. Returns false if none has. */
    private boolean makeProgress(SimulatedCopy copy, int firstKind) {
        for (int kind = firstKind; kind < firstKind + 5; kind++) {
            if (kind % 5 == 0 && !pending.isEmpty()) {
                commit(pending.removeFirst());
            } else if (kind % 5 == 1 && copy.applied < log.size()) {
                applyNext(copy);
            } else if (kind % 5 == 2 && !copy.reads.isEmpty()) {
                copy.reads.remove(random.nextInt(copy.reads.size())).run();
            } else if (kind % 5 > 2 && !copy.mailbox.isEmpty()) {
                copy.mailbox.removeFirst().run();
            } else {
                continue;
            }
            return true;
        }
        return false;
    }

    private void settle() {
        for (int steps = 0; ; steps++) {
            assertThat(steps).as("steps without coming to rest").isLessThan(MOST_STEPS_TO_SETTLE);
            unreportedLosses.forEach(this::reportLost);
            unreportedLosses.clear();
            if (copies.stream().noneMatch(copy -> makeProgress(copy, random.nextInt(5)))) {
                assertThat(waiting).as("requests without a reply").isZero();
                return;
            }
        }
    }

    private void commit(Proposal proposal) {
        byte[] logged = asLogged(proposal.entry);
        log.add(new Proposal(proposal.from, proposal.proposer, proposal.position, logged));
        JudgedEntry entry = JudgedEntry.decode(logged);
        if (witness.apply(entry).isPresent()) {
            oracle.applied(entry);
        }
    }

    private void applyNext(SimulatedCopy copy) {
        Proposal next = log.get(copy.applied++);
        Optional<Committed.Outcome> outcome = copy.apply(next.entry);
        outcome.ifPresent(led -> led.chunks().forEach(oracle::cut));
        if (outcome.isEmpty() && next.from.equals(copy)) {
            reportLost(next);
        }
    }

    private void reportLost(Proposal proposal) {
        proposal.from.mailbox.add(() -> tellOfLoss(proposal.proposer, proposal.position));
    }

    private void submit(SimulatedCopy to, boolean withEvents) {
        List<List<Event>> events = Stream.generate(workload::events)
                .limit(withEvents ? 1 + random.nextInt(2) : 0)
                .toList();
        List<Oracle.Question> questions = new ArrayList<>();
        List<EventBatch> batches = new ArrayList<>();
        for (List<Event> some : events) {
            Stamp stamp = workload.stamp();
            questions.add(oracle.ask(stamp, some));
            batches.add(batchOf(some, stamp));
        }
        long timeMillis = workload.timeMillis - lagMillis;
        var reply = new Request.Reply() {
            @Override
            public void committed(List<Verdicts> verdicts, long judgedMillis) {
                waiting--;
                answered++;
                oracle.requireTime(timeMillis);
                for (int batch = 0; batch < questions.size(); batch++) {
                    oracle.answered(questions.get(batch), verdicts.get(batch));
                    noteCounted(events.get(batch), verdicts.get(batch));
                }
            }

            @Override
            public void failed() {
                waiting--;
                questions.forEach(oracle::withdraw);
            }
        };
        waiting++;
        List<DayRules> news = workload.rules().stream()
                .filter(rules -> to.committed.standing().lacks(rules))
                .toList();
        var request = new Request(news, timeMillis, splitChild, batches, reply);
        Judging present = to.judging;
        to.mailbox.add(() -> present.submit(request));
    }

    private void noteCounted(List<Event> events, Verdicts verdicts) {
        for (int at = 0; at < events.size(); at++) {
            if (verdicts.verdict(at) == Verdict.COUNTED) {
                workload.wasCounted(events.get(at));
            }
        }
    }

    private SimulatedCopy another() {
        return copies.get((copies.indexOf(leader) + 1 + random.nextInt(COPIES - 1)) % COPIES);
    }

    private Optional<Proposal> anyOf(List<Proposal> proposals) {
        return proposals.isEmpty() ? Optional.empty() : Optional.of(proposals.get(random.nextInt(proposals.size())));
    }

    private Optional<Proposal> takeAny() {
        return pending.isEmpty() ? Optional.empty() : Optional.of(pending.remove(random.nextInt(pending.size())));
    }
}
