package hushcount.server.backup;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.rpc.RpcException;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Has the holders of a restored day's counter shards take them from the object store, all at once and past the restoring command. */
final class StoreRestore {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    /**
     * @param pending whether some shard is still on its way to two of its holders
     * @param failures why a shard will not get there, by shard
     */
    record Arrivals(boolean pending, Map<Integer, String> failures) {}

    private record Request(Day day, List<Integer> shards) {}

    /** The shards that are in neither are on their way. */
    private record Answer(Set<Integer> arrived, Map<Integer, String> failures) {}

    private final Environment env;
    private final Peers peers;
    private final ClusterView views;
    private final RemoteDays remoteDays;

    StoreRestore(Environment env, Peers peers, ClusterView views, RemoteDays remoteDays) {
        this.env = env;
        this.peers = peers;
        this.views = views;
        this.remoteDays = remoteDays;
        peers.register(
                PeerMethod.FETCH_SHARD,
                request -> fetchOwn(Json.read(request, Request.class)).thenApply(Json::write));
    }

    /** Has the holders fetch those shards up to the day's last release, and waits a little. */
    Arrivals fetch(View view, Day day, IntStream wanted) {
        Map<Integer, List<String>> holdersByShard = new TreeMap<>();
        wanted.forEach(shard ->
                holdersByShard.put(shard, view.topology().counters().get(shard).target()));
        Map<String, List<Integer>> shardsByNode = new TreeMap<>();
        holdersByShard.forEach((shard, holders) -> holders.forEach(node ->
                shardsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard)));
        Map<String, CompletableFuture<Answer>> asked = new TreeMap<>();
        shardsByNode.forEach((node, shards) -> asked.put(node, ask(node, new Request(day, shards))));
        boolean pending = false;
        NavigableMap<Integer, String> failed = new TreeMap<>();
        for (Map.Entry<Integer, List<String>> shard : holdersByShard.entrySet()) {
            int arrived = 0;
            List<String> failures = new ArrayList<>();
            for (String node : shard.getValue()) {
                Answer answer = Objects.requireNonNull(asked.get(node)).join();
                arrived += answer.arrived().contains(shard.getKey()) ? 1 : 0;
                Optional.ofNullable(answer.failures().get(shard.getKey()))
                        .ifPresent(reason -> failures.add(node + ": " + reason));
            }
            int enough = Math.min(2, shard.getValue().size());
            if (shard.getValue().size() - failures.size() < enough) {
                failed.put(shard.getKey(), failures.getFirst());
            } else {
                pending |= arrived < enough;
            }
        }
        return new Arrivals(pending, failed);
    }

    boolean recallAll(View view, Day day) {
        return recall(view, day, IntStream.range(0, day.counterShards()));
    }

    /** Whether the store has a sound file of the shard that reaches the day's last release. Throws {@link Refusal}. */
    boolean holds(Day day, int shard) {
        try {
            return remoteDays.storeHolds(day, shard);
        } catch (IOException e) {
            throw notTaken(503, shard, RpcException.describe(e));
        }
    }

    /** Fetches, and returns whether the shards are in. Throws {@link Refusal} if one fails that was not given up. */
    boolean recall(View view, Day day, IntStream wanted) {
        Arrivals arrivals = fetch(view, day, wanted);
        arrivals.failures().forEach((shard, reason) -> {
            if (!day.givenUpShards().contains(shard)) {
                throw notTaken(holds(day, shard) ? 503 : DayBackups.DAMAGED, shard, reason);
            }
        });
        return !arrivals.pending();
    }

    private static Refusal notTaken(int status, int shard, String reason) {
        return new Refusal(status, "Counter shard " + shard + " was not taken from the object store (" + reason + ").");
    }

    private CompletableFuture<Answer> ask(String node, Request request) {
        return peers.call(
                        Peers.Lane.FILES,
                        node,
                        PeerMethod.FETCH_SHARD,
                        Json.write(request),
                        LONGEST_WAIT.multipliedBy(2))
                .thenApply(answer -> Json.read(answer, Answer.class))
                .exceptionally(silence -> new Answer(
                        Set.of(),
                        request.shards().stream()
                                .collect(Collectors.toMap(shard -> shard, _ -> RpcException.describe(silence)))));
    }

    private CompletableFuture<Answer> fetchOwn(Request request) {
        // A file is checked against this node's own view, which may be a moment behind the restore.
        boolean knowsDay = Optional.ofNullable(views.current())
                .flatMap(view -> view.newestOf(request.day().number()))
                .isPresent();
        Map<Integer, CompletableFuture<Boolean>> fetches = new TreeMap<>();
        if (knowsDay) {
            request.shards().forEach(shard -> fetches.put(shard, remoteDays.fetch(request.day(), shard, false)));
        }
        return env.within(LONGEST_WAIT, CompletableFuture.allOf(fetches.values().toArray(CompletableFuture<?>[]::new)))
                .handle((_, _) -> {
                    Answer answer = new Answer(new TreeSet<>(), new TreeMap<>());
                    fetches.forEach((shard, fetch) -> {
                        switch (fetch.state()) {
                            case SUCCESS -> answer.arrived().add(shard);
                            case FAILED -> answer.failures().put(shard, RpcException.describe(fetch.exceptionNow()));
                            case RUNNING, CANCELLED -> {}
                        }
                    });
                    return answer;
                });
    }
}
