package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.protocol.JudgingSimulation.Fault;
import hushcount.server.ledger.state.Standing;
import hushcount.server.store.Directories;
import hushcount.wire.EventBatch;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shard splits amid faults. On each copy, the child that takes the parent's slots must judge as one that reads its files. The {@link
 * Oracle} meanwhile checks that the parent judges none of the child's listeners.
 */
class SplitSlotsTest {
    private static final List<Fault> OTHER_FAULTS =
            Stream.of(Fault.values()).filter(fault -> fault != Fault.SPLIT).toList();

    @TempDir
    Path directory;

    private final List<Event> sent = new ArrayList<>();
    private int warmChildren;

    /** {@code -Dseeds=2000} runs more. */
    @Test
    void aChildJudgesTheSameWithItsParentsSlotsAsFromItsFiles() throws IOException {
        int seeds = Integer.getInteger("seeds", 30);
        for (int seed = 0; seed < seeds; seed++) {
            try {
                splitAmidFaults(seed);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
            Directories.deleteTree(directory);
        }
        assertThat(warmChildren).as("children that had no slot to open").isGreaterThan(seeds / 2);
    }

    private void splitAmidFaults(int seed) throws IOException {
        sent.clear();
        var random = new SplittableRandom(seed);
        try (var simulation = new JudgingSimulation(directory, seed) {
            @Override
            EventBatch batchOf(List<Event> events, Stamp stamp) {
                sent.addAll(events);
                return super.batchOf(events, stamp);
            }
        }) {
            simulation.copies.forEach(copy -> copy.splits = this::compareChildren);
            simulation.runCalmly(500 + random.nextInt(1000));
            for (int turn = 0; turn < 12; turn++) {
                simulation.strike(turn == 5 ? Fault.SPLIT : OTHER_FAULTS.get(random.nextInt(OTHER_FAULTS.size())));
                simulation.runCalmly(random.nextInt(seed % 2 == 0 ? 30 : 200));
            }
            simulation.finish();
        }
    }

    private void compareChildren(SimulatedCopy.Snapshot seed, SplitSlots slots) {
        try {
            assertThat(verdictsOfChild(seed, slots)).isEqualTo(verdictsOfChild(seed, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of all earlier events, and of new plays of their tracks until the caps are reached. */
    private List<String> verdictsOfChild(SimulatedCopy.Snapshot seed, @Nullable SplitSlots slots) throws IOException {
        Deque<byte[]> proposed = new ArrayDeque<>();
        List<String> told = new ArrayList<>();
        try (var child = new SimulatedCopy(
                directory.resolve("child"),
                Fixtures.origin(Fixtures.NOON, 0),
                (_, _, entry) -> proposed.add(entry),
                new SplittableRandom(1))) {
            child.beginFrom(seed);
            if (slots != null) {
                child.judging.inherit(slots);
                warmChildren += child.judging.slotBytes() > 0 && child.judging.isWarm() ? 1 : 0;
            }
            Standing first = child.committed.standing();
            List<Event> earlier = sent.stream()
                    .filter(event -> first.range().contains(event.listenerHash()))
                    .toList();
            List<Event> fresh = earlier.stream()
                    .map(old -> new Event(old.user(), ~old.id(), first.timeMillis(), old.track(), old.region()))
                    .toList();
            for (List<Event> events : List.of(earlier, fresh)) {
                var batch = Fixtures.batch(Fixtures.FIELDS, events, Stamp.NONE);
                child.judging.submit(new Request(List.of(), first.timeMillis(), 0, List.of(batch), noting(told)));
            }
            while (!proposed.isEmpty() || !child.mailbox.isEmpty() || !child.reads.isEmpty()) {
                if (!proposed.isEmpty()) {
                    assertThat(child.apply(proposed.removeFirst())).isPresent();
                } else {
                    (child.mailbox.isEmpty() ? child.reads.removeFirst() : child.mailbox.removeFirst()).run();
                }
            }
            assertThat(told).hasSize(earlier.size() + fresh.size());
        }
        return told;
    }

    private static Request.Reply noting(List<String> told) {
        return new Request.Reply() {
            @Override
            public void committed(List<Verdicts> verdicts, long judgedMillis) {
                for (int at = 0; at < verdicts.getFirst().size(); at++) {
                    told.add(verdicts.getFirst().verdict(at) + " in "
                            + verdicts.getFirst().minute(at));
                }
            }

            @Override
            public void failed() {
                throw new AssertionError("no proposal was lost");
            }
        };
    }
}
