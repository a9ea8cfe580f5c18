package hushcount.server.counter.serve;

import hushcount.server.cluster.Topology;
import hushcount.server.counter.query.UnavailableException;
import hushcount.server.counter.serve.ReadRequest.Part;
import hushcount.server.peer.Peers;
import hushcount.wire.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one answer for each shard of a read, with one request per node. A shard goes to its next holder at once if
 * one refuses, and as well if one is slow. Once all have refused they are asked again for a short while, since a copy
 * may be a moment behind the release.
 */
final class ClusterRead {
    private static final Duration SMALL_HEDGE = Duration.ofMillis(20);
    private static final Duration BULK_HEDGE = Duration.ofMillis(250);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(700);

    /** How long a large read waits for a node that still answers pings. Asking another too would double the work. */
    private static final Duration BULK_PATIENCE = Duration.ofSeconds(8);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration RETRY_FOR = Duration.ofSeconds(2);

    private final Peers peers;
    private final Preference preference;
    private final Topology topology;
    private final ReadRequest whole;
    private final Map<Integer, Wanted> wanted = new TreeMap<>();
    private final Map<Integer, byte[]> answers = new HashMap<>();
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    private final Map<String, CompletableFuture<byte[]>> pings = new HashMap<>();
    private String lastRefusal = "no copy answered in time";

    private static final class Wanted {
        final Part part;
        final List<String> untried = new ArrayList<>();
        final Set<String> waitingFor = new HashSet<>();
        long nextAskNanos = System.nanoTime();

        Wanted(Part part) {
            this.part = part;
        }
    }

    private record Reply(
            String node,
            ReadRequest request,
            List<Optional<byte[]>> answers,
            @Nullable Throwable failure) {}

    ClusterRead(Peers peers, Preference preference, Topology topology, ReadRequest whole) {
        this.peers = peers;
        this.preference = preference;
        this.topology = topology;
        this.whole = whole;
        whole.parts().forEach(part -> wanted.put(part.shard(), new Wanted(part)));
    }

    static Duration timeout(boolean bulk) {
        return Duration.ofSeconds(bulk ? 20 : 4);
    }

    /** Blocks, and returns the answers by shard. */
    Map<Integer, byte[]> gather() {
        long started = System.nanoTime();
        long deadline = started + timeout(whole.bulk()).toNanos();
        while (!wanted.isEmpty()) {
            long now = System.nanoTime();
            if (now - deadline >= 0) {
                throw unavailable();
            }
            ask(now, now - started);
            long wait = wanted.values().stream()
                    .mapToLong(shard -> shard.nextAskNanos - now)
                    .reduce(deadline - now, Math::min);
            try {
                for (Reply reply = replies.poll(wait, TimeUnit.NANOSECONDS); reply != null; reply = replies.poll()) {
                    take(reply);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw unavailable();
            }
        }
        return answers;
    }

    private void ask(long now, long elapsedNanos) {
        boolean mayRetry = elapsedNanos < RETRY_FOR.toNanos();
        boolean patient = whole.bulk() && elapsedNanos < BULK_PATIENCE.toNanos();
        Map<String, Boolean> alive = new HashMap<>();
        Map<String, List<Part>> byNode = new HashMap<>();
        for (Wanted shard : wanted.values()) {
            if (now - shard.nextAskNanos < 0) {
                continue;
            }
            shard.nextAskNanos = now + (whole.bulk() ? BULK_HEDGE : SMALL_HEDGE).toNanos();
            if (patient && shard.waitingFor.stream().anyMatch(node -> alive.computeIfAbsent(node, this::ping))) {
                continue;
            }
            if (shard.untried.isEmpty() && mayRetry) {
                shard.untried.addAll(preference.order(topology, shard.part.shard(), whole.bulk()));
                shard.untried.removeAll(shard.waitingFor);
            }
            if (!shard.untried.isEmpty()) {
                String node = shard.untried.removeFirst();
                shard.waitingFor.forEach(preference::avoid);
                shard.waitingFor.add(node);
                byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard.part);
            } else if (shard.waitingFor.isEmpty()) {
                throw unavailable();
            }
        }
        byNode.forEach(this::send);
    }

    /** Keeps an empty read on its way to the node, and returns false once one has failed. */
    private boolean ping(String node) {
        CompletableFuture<byte[]> last = pings.get(node);
        if (last == null || last.state() == Future.State.SUCCESS) {
            byte[] empty = new ReadRequest(false, false, whole.proofMinute(), List.of()).encode();
            pings.put(node, peers.call(Peers.Lane.REQUESTS, node, ReadRequest.METHOD, empty, PING_TIMEOUT));
            return true;
        }
        return !last.isDone();
    }

    private void send(String node, List<Part> parts) {
        ReadRequest request = new ReadRequest(whole.scan(), whole.bulk(), whole.proofMinute(), parts);
        Peers.Lane lane = whole.bulk() ? Peers.Lane.FILES : Peers.Lane.REQUESTS;
        var _ = peers.call(lane, node, ReadRequest.METHOD, request.encode(), timeout(whole.bulk()))
                .thenApply(request::decodeAnswers)
                .whenComplete((found, failure) -> {
                    if (failure == null) {
                        preference.trust(node);
                    }
                    replies.add(new Reply(node, request, failure == null ? found : List.of(), failure));
                });
    }

    private void take(Reply reply) {
        Throwable failure = reply.failure();
        if (failure != null) {
            preference.avoid(reply.node());
        }
        long now = System.nanoTime();
        for (int i = 0; i < reply.request().parts().size(); i++) {
            int number = reply.request().parts().get(i).shard();
            Wanted shard = wanted.get(number);
            if (shard == null) {
                continue;
            }
            if (failure == null && reply.answers().get(i).isPresent()) {
                answers.put(number, reply.answers().get(i).get());
                wanted.remove(number);
            } else {
                lastRefusal = reply.node() + ": "
                        + (failure == null ? "its copy is not ready" : RpcException.describe(failure));
                shard.waitingFor.remove(reply.node());
                shard.nextAskNanos = shard.untried.isEmpty() ? now + RETRY_PAUSE.toNanos() : now;
            }
        }
    }

    private UnavailableException unavailable() {
        return new UnavailableException("counter shards " + wanted.keySet() + " cannot be read (" + lastRefusal + ")");
    }
}
