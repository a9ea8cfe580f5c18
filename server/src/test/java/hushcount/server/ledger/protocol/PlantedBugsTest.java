package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.FIELDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.ByteReader;
import hushcount.wire.EventBatch;
import hushcount.wire.Stamp;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Breaks each of the package's six rules from outside, and shows that {@link JudgingSimulation} notices. */
class PlantedBugsTest {
    private static final int MOST_SEEDS = 30;

    private interface Planted {
        JudgingSimulation start(Path directory, long seed) throws IOException;
    }

    @TempDir
    Path directory;

    /** Rule 1. An entry of nothing but refusals changes no listener, so the leader takes it for committed at once. */
    @Test
    void refusalsThatDoNotWaitForTheLog() throws IOException {
        Planted bug = (folder, seed) -> new JudgingSimulation(folder, seed) {
            @Override
            void proposed(SimulatedCopy from, Position position, byte[] bytes) {
                JudgedEntry entry = JudgedEntry.decode(bytes);
                if (!position.opensEpoch() && entry.days().isEmpty()) {
                    var _ = from.apply(bytes);
                }
                super.proposed(from, position, bytes);
            }
        };
        // The time by which it called events late is lost with the entry.
        assertCaught(bug, "the logged time");
    }

    /** Rule 2. The log numbers an epoch's entries itself, so it closes over a lost one. */
    @Test
    void entriesThatFitAnyState() throws IOException {
        Planted bug = (folder, seed) -> new JudgingSimulation(folder, seed) {
            private Position last = Position.START;

            @Override
            byte[] asLogged(byte[] bytes) {
                JudgedEntry entry = JudgedEntry.decode(bytes);
                boolean skips = entry.position().epoch() == last.epoch()
                        && entry.position().isAfter(last);
                Position position = skips ? last.next() : entry.position();
                last = position.follows(last) ? position : last;
                return new JudgedEntry(position, entry.advance(), entry.stamps(), entry.days()).encode();
            }
        };
        assertCaught(bug, untrue("COUNTED"));
    }

    /** Rule 3. The leader believes that all it has judged is committed, and so keeps its slots. */
    @Test
    void slotsThatOutliveALostProposal() throws IOException {
        Planted bug = (folder, seed) -> new JudgingSimulation(folder, seed) {
            @Override
            void tellOfLoss(Judging proposer, Position position) {
                try {
                    Object epoch = field(Judging.class, "epoch").get(proposer);
                    if (epoch instanceof Epoch own && own.last().epoch() == position.epoch()) {
                        Recent recent = (Recent) field(Judging.class, "recent").get(proposer);
                        if (position.isAfter(recent.newest().position)) {
                            field(Epoch.class, "last").set(own, recent.newest().position);
                            recent.dropUncommitted();
                        }
                    }
                } catch (ReflectiveOperationException e) {
                    throw new LinkageError("the bug cannot be planted", e);
                }
                super.tellOfLoss(proposer, position);
            }
        };
        assertCaught(bug, untrue("CAPPED|DUPLICATE"));
    }

    /** Rule 4. Try numbers stay in the leader's memory. */
    @Test
    void tryNumbersOutsideTheSequence() throws IOException {
        Planted bug = logging(entry -> new JudgedEntry(entry.position(), entry.advance(), List.of(), entry.days()));
        assertCaughtFirst(bug, "a try was judged after a higher one was answered");
    }

    /** Rule 5. Each entry's first row is written twice, so an event would count that no cap has paid for. */
    @Test
    void rowsWithoutEffects() throws IOException {
        Planted bug = logging(entry -> new JudgedEntry(
                entry.position(),
                entry.advance(),
                entry.stamps(),
                entry.days().stream()
                        .map(part ->
                                new JudgedEntry.DayPart(part.day(), withFirstRowTwice(part.rows()), part.effects()))
                        .toList()));
        assertCaughtFirst(bug, "a row is not that of the event that was charged");
    }

    /** Rule 6. Listeners are told apart by 64 bits alone, so two of them share their caps. */
    @Test
    void listenersWhoShareAHead() throws IOException {
        Planted bug = (folder, seed) -> new JudgingSimulation(folder, seed) {
            @Override
            EventBatch batchOf(List<Event> events, Stamp stamp) {
                EventBatch.Writer writer = new EventBatch.Writer(FIELDS);
                for (Event event : events) {
                    writer.add(event.listenerHash(), 0, event.id(), event.timeMillis());
                    FIELDS.forEach(field -> writer.value(event.valueOf(field)));
                }
                return writer.finish(stamp);
            }
        };
        assertCaught(bug, untrue("CAPPED"));
    }

    private static Planted logging(UnaryOperator<JudgedEntry> change) {
        return (folder, seed) -> new JudgingSimulation(folder, seed) {
            @Override
            byte[] asLogged(byte[] entry) {
                return change.apply(JudgedEntry.decode(entry)).encode();
            }
        };
    }

    private static Rows withFirstRowTwice(Rows rows) {
        Rows.Writer changed = new Rows.Writer();
        ByteReader in = new ByteReader(rows.bytes(), rows.offset(), rows.length());
        for (int minute = 0, times = 2; in.hasRemaining(); ) {
            byte[] key = in.readBytes();
            if (key.length == 0) {
                minute = in.readInt();
            }
            for (; key.length > 0 && times > 0; times--) {
                changed.add(minute, key, 0, key.length);
            }
            times = Math.max(times, 1);
        }
        return changed.view();
    }

    private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
        Field field = owner.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** The complaint that a producer got one of these verdicts, and the log does not bear it out. */
    private static String untrue(String verdicts) {
        return "was told Ruling\\[verdict=(" + verdicts + ").*, which is not so";
    }

    private void assertCaughtFirst(Planted bug, String complaint) throws IOException {
        assertThat(assertCaught(bug, complaint)).as("earlier complaints").isEmpty();
    }

    /** Runs the seeds that {@link JudgingTest} passes without the bug, until one has a complaint of that pattern. Returns those before it. */
    private List<String> assertCaught(Planted bug, String complaint) throws IOException {
        List<String> others = new ArrayList<>();
        for (int seed = 0; seed < MOST_SEEDS; seed++) {
            try (JudgingSimulation simulation = bug.start(directory.resolve("seed-" + seed), seed)) {
                simulation.run(2_000, seed % 2 == 0 ? 25 : 100);
                simulation.finish();
            } catch (AssertionError | MismatchException e) {
                String message = Objects.requireNonNull(e.getMessage());
                if (Pattern.compile(complaint).matcher(message).find()) {
                    return others;
                }
                others.add("seed " + seed + ": " + message);
            }
        }
        return fail("no seed complained of '%s', but of %s", complaint, others);
    }
}
