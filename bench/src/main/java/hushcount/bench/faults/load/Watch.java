package hushcount.bench.faults.load;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.History.Totals;
import hushcount.server.identity.Role;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Watches a few nodes closely, for the claims that hold only while a node runs. Probes show when each did, whoever causes
 * the faults. Each has an ingest token of its own, so that the cluster's verdict totals show its share.
 */
public final class Watch implements AutoCloseable {
    private static final int MOST_NODES = 8;
    private static final Duration PROBE_PERIOD = Duration.ofMillis(200);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(1);
    private static final Duration TOTALS_PERIOD = Duration.ofSeconds(3);

    /** The source is the token's name, which is also what the history calls the node. */
    record Watched(String id, URI url, String source, String token) {}

    private final Nodes nodes;
    private final Timekeeper time;
    private final History history;
    private final List<Watched> watched = new ArrayList<>();

    /** The nodes that know their token by now. */
    private final Map<URI, Watched> accepted = new ConcurrentHashMap<>();

    public Watch(Nodes nodes, Timekeeper time, History history, JsonNode status, String run) {
        this.nodes = nodes;
        this.time = time;
        this.history = history;
        List<JsonNode> members = new ArrayList<>(up(status));
        Collections.shuffle(members);
        for (JsonNode member : members.subList(0, Math.min(MOST_NODES, members.size()))) {
            String id = member.required("id").asString();
            String source = run + "-" + id;
            watched.add(new Watched(id, nodes.urlOf(member), source, "hc_" + UUID.randomUUID()));
        }
    }

    public void start(Chores chores) {
        chores.every(PROBE_PERIOD, 1, new Probe(History.JAVA_CLIENT, () -> true));
        for (Watched node : watched) {
            chores.every(PROBE_PERIOD, 1, new Probe(node.source(), () -> answers(node)));
        }
        chores.every(TOTALS_PERIOD, 3, this::readTotals);
    }

    public int size() {
        return accepted.size();
    }

    Optional<Watched> at(URI node) {
        return Optional.ofNullable(accepted.get(node));
    }

    private boolean answers(Watched node) {
        if (accepted.containsKey(node.url())) {
            return nodes.ask(node.url(), Role.ANALYST, "/healthz", null, Nodes.READ_PATIENCE)
                            .status()
                    == 200;
        }
        int status = nodes.ask(node.url(), node.token(), "/v1/events", "[]", Nodes.READ_PATIENCE)
                .status();
        if (status == 200) {
            accepted.put(node.url(), node);
        } else if (status == 401) {
            create(node);
        }
        return false;
    }

    /** Asking twice does no harm, so the answer does not matter. */
    private void create(Watched node) {
        Map<String, String> token =
                Map.of("name", node.source(), "role", Role.INGEST.name(), "sha256", sha256(node.token()));
        String body = JsonMapper.shared().writeValueAsString(Map.of("token", token));
        nodes.ask(nodes.any(), Role.OPERATOR, "/v1/admin/create-token", body, Nodes.READ_PATIENCE);
    }

    private static String sha256(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Records the spans in which one process never missed a probe. */
    private final class Probe implements Runnable {
        private final String name;
        private final BooleanSupplier answers;
        private @Nullable Span current;

        Probe(String name, BooleanSupplier answers) {
            this.name = name;
            this.answers = answers;
        }

        @Override
        public void run() {
            long sent = System.nanoTime();
            if (!answers.getAsBoolean()) {
                current = null;
                return;
            }
            long answered = System.nanoTime();
            current = current != null && answered - current.toNanos() <= LONGEST_SILENCE.toNanos()
                    ? new Span(current.fromNanos(), sent)
                    : new Span(answered, answered);
            history.sawRunning(name, current);
        }
    }

    /** Adds up the run's days, and one on each side for a node whose clock is wrong. */
    private void readTotals() {
        URI node = nodes.any();
        Set<String> members = idsUp();
        long sent = System.nanoTime();
        Map<String, Map<Status, Long>> sums = new HashMap<>();
        int lastDay = time.openMinute() / History.DAY_MINUTES + 1;
        for (int day = time.firstMinute() / History.DAY_MINUTES - 1; day <= lastDay; day++) {
            String path = "/v1/verdicts?day=" + LocalDate.ofEpochDay(day);
            Answer answer = nodes.ask(node, Role.OPERATOR, path, null, Nodes.READ_PATIENCE);
            if (answer.status() != 200) {
                if (!answer.meansTryAgain()) {
                    history.malformed.add(node + " answered " + path + " with " + answer);
                }
                return;
            }
            JsonNode totals = answer.json();
            totals.required("missing_nodes").forEach(missing -> members.remove(missing.asString()));
            totals.required("rows").forEach(row -> add(row, sums));
        }
        Span asked = new Span(sent, System.nanoTime());
        // A drained node's share goes without notice, while the node may still answer probes.
        members.retainAll(idsUp());
        for (Watched each : watched) {
            Map<Status, Long> sum = sums.get(each.source());
            if (sum != null && members.contains(each.id())) {
                history.totals.add(new Totals(each.source(), asked, sum));
            }
        }
    }

    private static void add(JsonNode row, Map<String, Map<Status, Long>> sums) {
        Map<Status, Long> sum =
                sums.computeIfAbsent(row.required("source").asString(), _ -> new EnumMap<>(Status.class));
        row.properties().stream()
                .filter(column -> column.getValue().isNumber())
                .forEach(column -> sum.merge(
                        Status.named(column.getKey()), column.getValue().asLong(), Long::sum));
    }

    private Set<String> idsUp() {
        return nodes.status().stream()
                .flatMap(status -> up(status).stream())
                .map(member -> member.required("id").asString())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static List<JsonNode> up(JsonNode status) {
        return status.required("nodes")
                .valueStream()
                .filter(member -> member.required("state").asString().equals("up"))
                .toList();
    }

    /** Revokes the tokens, if the cluster still takes orders. Their secrets end with this process anyway. */
    @Override
    public void close() {
        for (Watched node : watched) {
            String body = "{\"name\": \"" + node.source() + "\"}";
            nodes.ask(nodes.any(), Role.OPERATOR, "/v1/admin/revoke-token", body, LONGEST_SILENCE);
        }
    }
}
