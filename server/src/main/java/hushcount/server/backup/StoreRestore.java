package hushcount.server.backup;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.rpc.RpcException;
import hushcount.server.admin.Refusal;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Day;
import hushcount.server.view.Placement;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Has the holders of a restored day's counter shards take them from the object store, all at once and past the restoring command. */
final class StoreRestore {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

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

    /** Waits a little, and returns whether two holders have each shard. Throws {@link Refusal} if too many have failed. */
    boolean fetch(View view, Day day) {
        List<Placement> placements = view.topology().counters().subList(0, day.counterShards());
        Map<String, List<Integer>> shardsByNode = new TreeMap<>();
        for (int shard = 0; shard < placements.size(); shard++) {
            for (String node : placements.get(shard).target()) {
                shardsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard);
            }
        }
        Map<String, CompletableFuture<Answer>> asked = new TreeMap<>();
        shardsByNode.forEach((node, shards) -> asked.put(node, ask(node, new Request(day, shards))));
        List<Integer> givenUp =
                view.schedule().day(day.number()).map(Day::givenUpShards).orElse(List.of());
        boolean allIn = true;
        for (int shard = 0; shard < placements.size(); shard++) {
            allIn &=
                    givenUp.contains(shard) || isIn(shard, placements.get(shard).target(), asked);
        }
        return allIn;
    }

    private static boolean isIn(int shard, List<String> holders, Map<String, CompletableFuture<Answer>> asked) {
        int arrived = 0;
        List<String> failures = new ArrayList<>();
        for (String node : holders) {
            Answer answer = Objects.requireNonNull(asked.get(node)).join();
            arrived += answer.arrived().contains(shard) ? 1 : 0;
            Optional.ofNullable(answer.failures().get(shard)).ifPresent(reason -> failures.add(node + ": " + reason));
        }
        int enough = Math.min(2, holders.size());
        if (holders.size() - failures.size() < enough) {
            throw new Refusal(
                    503,
                    "Counter shard " + shard + " was not taken from the object store (" + failures.getFirst() + ").");
        }
        return arrived >= enough;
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
