package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends the copies that have erased a day which their shard still needs, as after a wrong guess of the {@link Horizon}. Such a copy
 * gives no verdicts and declines to lead. It asks all copies of the shard what they keep, and acts only if all of them work:
 *
 * <ul>
 *   <li>If the leader keeps the day, this copy is deleted and refilled like an emptied disk. Raft allows that for one copy at a
 *       time, so they take turns.
 *   <li>If no copy keeps the day, its ids are lost, and the shard may log that its events are late.
 * </ul>
 *
 * Only one thread may call {@link #mend}.
 */
final class EarlyErasures {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyErasures.class);
    private static final int VERSION = 1;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Older answers do not show that the other copies still work. */
    private static final Duration FRESH = Duration.ofSeconds(3);

    private record Answer(String node, int firstKeptDay, boolean leads) {}

    private record Survey(long askedNanos, List<CompletableFuture<Answer>> answers) {}

    private final Clock clock;
    private final Peers peers;
    private final Map<Integer, Copy> copies;
    private final IntConsumer refill;
    private final Map<Copy, Survey> surveys = new HashMap<>();

    EarlyErasures(Clock clock, Peers peers, Map<Integer, Copy> copies, IntConsumer refill) {
        this.clock = clock;
        this.peers = peers;
        this.copies = copies;
        this.refill = refill;
        peers.register(PeerMethod.LEDGER_KEPT_DAY, this::answer);
    }

    /** Takes the next step for a copy that has just been told the agreed first day. It never waits. */
    void mend(Copy copy) {
        surveys.values().removeIf(survey -> clock.nanoTime() - survey.askedNanos > FRESH.toNanos());
        if (!copy.machine.hasErasedEarly()) {
            return;
        }
        List<CompletableFuture<Answer>> answers = surveys.computeIfAbsent(copy, this::survey).answers;
        if (answers.stream().allMatch(answer -> answer.state() == CompletableFuture.State.SUCCESS)) {
            decide(copy, answers.stream().map(CompletableFuture::resultNow).toList());
        }
    }

    private void decide(Copy copy, List<Answer> answers) {
        int shard = copy.shard.id();
        int earliest = answers.stream().mapToInt(Answer::firstKeptDay).min().orElseThrow();
        List<String> lacking = answers.stream()
                .filter(answer -> answer.firstKeptDay > earliest)
                .map(Answer::node)
                .sorted()
                .toList();
        if (!lacking.contains(peers.self())) {
            LOG.warn(
                    "No copy of ledger {} has the ids from before {}, so those days' events are late",
                    shard,
                    Minutes.formatDay(earliest));
            copy.machine.agreeOn(earliest);
        } else if (lacking.getFirst().equals(peers.self())
                && answers.stream().anyMatch(answer -> answer.leads && answer.firstKeptDay == earliest)) {
            LOG.warn(
                    "This node has erased {} too early, so its copy of ledger {} is refilled",
                    Minutes.formatDay(earliest),
                    shard);
            refill.accept(shard);
        }
    }

    private Survey survey(Copy copy) {
        byte[] request =
                new ByteWriter().writeByte(VERSION).writeVarint(copy.shard.id()).toByteArray();
        return new Survey(
                clock.nanoTime(),
                copy.shard.placement().holders().stream()
                        .map(node -> peers.call(Peers.Lane.CONTROL, node, PeerMethod.LEDGER_KEPT_DAY, request, TIMEOUT)
                                .thenApply(ByteReader::new)
                                .thenApply(in -> new Answer(node, in.readVarint(), in.readBoolean())))
                        .toList());
    }

    private CompletableFuture<byte[]> answer(byte[] request) {
        ByteReader in = new ByteReader(request);
        in.expectVersion(VERSION, "a question about a ledger's days");
        Copy copy = copies.get(in.readVarint());
        if (copy == null || !copy.works()) {
            return CompletableFuture.failedFuture(new IOException("no copy of that ledger works here"));
        }
        return CompletableFuture.completedFuture(new ByteWriter()
                .writeVarint(copy.machine.firstKeptDay())
                .writeBoolean(copy.replica.isLeader())
                .toByteArray());
    }
}
