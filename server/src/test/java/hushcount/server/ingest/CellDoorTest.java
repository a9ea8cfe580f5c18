package hushcount.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.store.MemoryNetwork;
import hushcount.wire.Envelope;
import hushcount.wire.MalformedException;
import hushcount.wire.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CellDoorTest {
    private final MemoryNetwork network = new MemoryNetwork();
    private final CompletableFuture<byte[]> stuck = new CompletableFuture<>();
    private final List<String> seenByStuck = new CopyOnWriteArrayList<>();
    private final CellDoor door = node("door");

    CellDoorTest() {
        node("quick");
        node("stuck");
    }

    @Test
    void eachLetterHasItsOwnReplyAndABadOneFailsAlone() {
        Map<Integer, String> replies =
                collect(send("quick", "a", "door", "b", "quick", "bad", "absent", "c", "quick", "d"), 5);
        assertThat(replies.values())
                .containsExactly("quick a", "door b", "failed: no batch", "failed: absent is down", "quick d");
    }

    @Test
    void aStuckNodesReplyComesLaterAndOnlyToItsSender() {
        Envelope.Answer first = send("stuck", "a", "door", "b");
        assertThat(first.replies()).map(Envelope.Reply::letter).containsExactly(1);
        assertThatThrownBy(() -> ask("another", new Envelope(first.ticket(), List.of())))
                .hasMessageContaining("ticket");
        stuck.complete("late".getBytes(UTF_8));
        assertThat(collect(first, 2).values()).containsExactly("late", "door b");
    }

    @Test
    void aNodeThatDoesNotAnswerIsSentNoMoreThanAFewMessages() {
        List<Envelope.Answer> answers =
                Stream.generate(() -> send("stuck", "a")).limit(6).toList();
        assertThat(answers).allMatch(answer -> answer.replies().isEmpty() && answer.ticket() != 0);
        assertThat(seenByStuck).hasSizeLessThan(6);
    }

    private CellDoor node(String id) {
        return new CellDoor(Environment.SYSTEM, network.join(id), request -> judge(id, request), List::of);
    }

    private CompletableFuture<byte[]> judge(String node, byte[] request) {
        String text = new String(request, UTF_8);
        if (node.equals("stuck")) {
            seenByStuck.add(text);
            return stuck;
        }
        return text.equals("bad")
                ? CompletableFuture.failedFuture(new MalformedException("no batch"))
                : CompletableFuture.completedFuture((node + " " + text).getBytes(UTF_8));
    }

    private Envelope.Answer send(String... nodesAndTexts) {
        List<Envelope.Letter> letters = new ArrayList<>();
        for (int i = 0; i < nodesAndTexts.length; i += 2) {
            letters.add(
                    new Envelope.Letter(nodesAndTexts[i], 10_000, Payload.of(nodesAndTexts[i + 1].getBytes(UTF_8))));
        }
        return ask("producer", new Envelope(0, letters));
    }

    private Envelope.Answer ask(String sender, Envelope envelope) {
        return Envelope.Answer.decode(
                door.handle(sender, envelope.encode().toByteArray(), _ -> {}).join());
    }

    private Map<Integer, String> collect(Envelope.Answer first, int letters) {
        Map<Integer, String> replies = new TreeMap<>();
        for (Envelope.Answer answer = first; ; answer = ask("producer", new Envelope(answer.ticket(), List.of()))) {
            answer.replies()
                    .forEach(reply -> replies.put(
                            reply.letter(), (reply.answered() ? "" : "failed: ") + new String(reply.body(), UTF_8)));
            if (answer.ticket() == 0) {
                assertThat(replies).hasSize(letters);
                return replies;
            }
        }
    }
}
