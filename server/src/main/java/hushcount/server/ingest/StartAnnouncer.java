package hushcount.server.ingest;

import hushcount.formats.Json;
import hushcount.server.ingest.StartRegister.Start;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Enters this node's start in some peers' {@link StartRegister}s, and notes the loss if one knows a later start. For one thread. */
final class StartAnnouncer {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Peers peers;
    private final Executor thread;
    private final VerdictLosses losses;
    private final long run;
    private final Map<String, CompletableFuture<?>> asked = new HashMap<>();
    private final Set<String> entered = new HashSet<>();
    private final Set<String> heard = new HashSet<>();
    private final CompletableFuture<Boolean> checked = new CompletableFuture<>();

    StartAnnouncer(Peers peers, Executor thread, VerdictLosses losses, long run) {
        this.peers = peers;
        this.thread = thread;
        this.losses = losses;
        this.run = run;
    }

    /**
     * Asks those that have not entered this start yet. If its number is never saved, the next start has it too, which shows the loss.
     *
     * @return completes once the start is checked, or all have answered or failed to
     */
    CompletableFuture<?> announceTo(List<String> registrars) {
        List<String> others =
                registrars.stream().filter(node -> !node.equals(peers.self())).toList();
        if (others.isEmpty()) {
            checked.complete(true);
        }
        Start start = new Start(peers.self(), losses.starts(), run);
        for (String node : others) {
            if (!entered.contains(node) && !asked.containsKey(node)) {
                asked.put(
                        node,
                        peers.call(Peers.Lane.REQUESTS, node, PeerMethod.ENTER_START, Json.write(start), TIMEOUT)
                                .<@Nullable Start>handle(
                                        (answer, failure) -> failure == null ? Json.read(answer, Start.class) : null)
                                .thenAcceptAsync(latest -> hear(node, latest, others.size()), thread));
            }
        }
        return CompletableFuture.anyOf(
                checked, CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new)));
    }

    /** Whether enough of them have answered that an earlier start would be known. */
    boolean isChecked() {
        return checked.isDone();
    }

    private void hear(String node, @Nullable Start latest, int registrars) {
        asked.remove(node);
        if (latest == null) {
            return;
        }
        if (latest.run() != run) {
            losses.noteOtherStart(latest.number(), latest.run());
            entered.clear();
        } else if (latest.number() == losses.starts()) {
            entered.add(node);
        }
        heard.add(node);
        if (2 * heard.size() >= registrars) {
            checked.complete(true);
        }
    }
}
