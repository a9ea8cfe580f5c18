package hushcount.server.counter.serve;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.server.counter.query.OverloadException;
import hushcount.server.counter.query.UnavailableException;
import hushcount.server.counter.serve.ReadRequest.Part;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one answer for each shard of a read, with one request per node. A shard goes to its next holder at once if
 * one refuses, and as well if one is slow. Once all have refused they are asked again for a short while, since a copy
 * may be a moment behind the release. It has no thread, as on a busy core each hand-over costs milliseconds.
 */
final class ClusterRead {
    /** How long a long read waits for a node that still answers pings. Asking another too would double the work. */
    static final Duration PATIENCE = Duration.ofSeconds(8);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration RETRY_FOR = Duration.ofSeconds(2);

    private final Environment env;
    private final Peers peers;
    private final Preference preference;
    private final Topology topology;
    private final ReadRequest whole;
    private final long hedgeNanos;
    private final long startNanos;
    private final CompletableFuture<Map<Integer, byte[]>> result = new CompletableFuture<>();
    private final Map<Integer, Wanted> wanted = new TreeMap<>();
    private final Map<Integer, byte[]> answers = new HashMap<>();
    private final Map<String, CompletableFuture<byte[]>> pings = new HashMap<>();
    private String lastRefusal = "no copy answered in time";

    private final class Wanted {
        final Part part;
        final List<String> untried = new ArrayList<>();
        final Set<String> waitingFor = new HashSet<>();
        long nextAskNanos = env.nanoTime();
        boolean metOverload;

        Wanted(Part part) {
            this.part = part;
        }
    }

    /** @param hedge how long one copy may be silent before another is considered */
    ClusterRead(
            Environment env, Peers peers, Preference preference, Topology topology, ReadRequest whole, Duration hedge) {
        this.env = env;
        startNanos = env.nanoTime();
        this.peers = peers;
        this.preference = preference;
        this.topology = topology;
        this.whole = whole;
        hedgeNanos = hedge.toNanos();
        whole.parts().forEach(part -> wanted.put(part.shard(), new Wanted(part)));
    }

    /** The answers by shard, or else a {@link SlowDayException}. Called once. */
    CompletableFuture<Map<Integer, byte[]>> gather() {
        tick();
        return result;
    }

    private void tick() {
        if (!result.isDone()) {
            List<Wanted> all;
            synchronized (this) {
                all = List.copyOf(wanted.values());
            }
            advance(all);
            boolean early = env.nanoTime() - startNanos < RETRY_PAUSE.toNanos();
            long pause = Math.min(early ? hedgeNanos : Long.MAX_VALUE, RETRY_PAUSE.toNanos());
            Environment.Alarm next = env.schedule(Duration.ofNanos(pause), this::tick);
            var _ = result.whenComplete((_, _) -> next.cancel());
        }
    }

    /** Sends and completes outside the lock. */
    private void advance(Collection<Wanted> shards) {
        try {
            Optional<Map<String, List<Part>>> asks = choose(shards);
            asks.ifPresentOrElse(byNode -> byNode.forEach(this::send), () -> result.complete(answers));
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    /** What to ask of which node now; empty once every shard has answered. */
    private synchronized Optional<Map<String, List<Part>>> choose(Collection<Wanted> shards) {
        long now = env.nanoTime();
        if (wanted.isEmpty()) {
            return Optional.empty();
        }
        if (now - startNanos >= whole.timeout().toNanos()) {
            throw unavailable();
        }
        boolean patient = !whole.quick() && now - startNanos < PATIENCE.toNanos();
        Map<String, Boolean> alive = new HashMap<>();
        Map<String, List<Part>> byNode = new HashMap<>();
        for (Wanted shard : shards) {
            if (now - shard.nextAskNanos < 0 || !wanted.containsKey(shard.part.shard())) {
                continue;
            }
            shard.nextAskNanos = now + hedgeNanos;
            if (patient && shard.waitingFor.stream().anyMatch(node -> alive.computeIfAbsent(node, this::ping))) {
                continue;
            }
            if (shard.untried.isEmpty() && now - startNanos < RETRY_FOR.toNanos()) {
                shard.untried.addAll(preference.order(topology, shard.part.shard(), !whole.quick()));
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
        return Optional.of(byNode);
    }

    /** Keeps an empty read on its way to the node, and returns false once one has failed. */
    private boolean ping(String node) {
        CompletableFuture<byte[]> last = pings.get(node);
        if (last == null || last.state() == Future.State.SUCCESS) {
            pings.put(node, ReadLinks.ping(peers, node));
            return true;
        }
        return !last.isDone();
    }

    private void send(String node, List<Part> parts) {
        ReadRequest request = whole.ofOnly(parts);
        Peers.Lane lane = whole.bulk() ? Peers.Lane.FILES : Peers.Lane.READS;
        var _ = peers.call(lane, node, PeerMethod.READ_COUNTS, request.encode(), whole.timeout())
                .thenApply(request::decodeAnswers)
                .whenComplete((found, failure) -> {
                    if (failure != null && failure.getCause() instanceof SlowDayException slow) {
                        result.completeExceptionally(slow);
                    } else if (failure == null) {
                        preference.trust(node);
                    } else {
                        preference.avoid(node);
                    }
                    if (!result.isDone()) {
                        advance(take(node, parts, failure == null ? found : List.of(), failure));
                    }
                });
    }

    /** Returns the shards that were refused. */
    private synchronized List<Wanted> take(
            String node, List<Part> parts, List<Optional<byte[]>> found, @Nullable Throwable failure) {
        List<Wanted> refused = new ArrayList<>();
        long now = env.nanoTime();
        for (int i = 0; i < parts.size(); i++) {
            int number = parts.get(i).shard();
            Wanted shard = wanted.get(number);
            if (shard == null) {
                continue;
            }
            if (failure == null && found.get(i).isPresent()) {
                answers.put(number, found.get(i).get());
                wanted.remove(number);
            } else {
                lastRefusal =
                        node + ": " + (failure == null ? "its copy is not ready" : RpcException.describe(failure));
                shard.metOverload |= failure != null && failure.getCause() instanceof OverloadException;
                shard.waitingFor.remove(node);
                shard.nextAskNanos = shard.untried.isEmpty() ? now + RETRY_PAUSE.toNanos() : now;
                refused.add(shard);
            }
        }
        return refused;
    }

    private UnavailableException unavailable() {
        return wanted.values().stream().anyMatch(shard -> shard.metOverload)
                ? new OverloadException()
                : new UnavailableException(
                        "counter shards " + wanted.keySet() + " cannot be read (" + lastRefusal + ")");
    }
}
