package hushcount.bench.faults.history;

import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.Rules.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Numbers the keys of one run, of the main key and of every rollup, whatever their fields are called. Every value starts
 * with the run's name, so other traffic does not disturb the check.
 */
public final class Keys {
    /** What a play can choose from. Enough to put a key in nearly every counter shard. */
    public static final int CHOICES = 400;

    /** The values of the main key's second field, and of each field after it. */
    private static final int FEW = 2;

    /** The keys that a top, a download or a stream chooses by these parameters, or an export by these arguments. */
    public record Scope(int kind, String query, List<String> arguments, List<Integer> keys) {
        @Override
        public String toString() {
            return query;
        }
    }

    private record Key(int kind, Map<String, String> fields) {}

    private final String run;
    private final List<Kind> kinds;
    private final List<String> fields;
    private final List<Key> keys = new ArrayList<>();
    private final Map<Key, Integer> numbers = new HashMap<>();
    private final int[][] byChoice = new int[FEW * CHOICES][];
    private final List<Scope> scopes = new ArrayList<>();

    public Keys(List<Kind> kinds, String run) {
        this.run = run;
        this.kinds = kinds;
        this.fields = kinds.stream()
                .flatMap(kind -> kind.fields().stream())
                .distinct()
                .toList();
        for (int choice = 0; choice < byChoice.length; choice++) {
            byChoice[choice] = new int[kinds.size()];
        }
        for (int kind = 0; kind < kinds.size(); kind++) {
            int first = keys.size();
            for (int choice = 0; choice < byChoice.length; choice++) {
                Map<String, String> values = values(choice);
                values.keySet().retainAll(kinds.get(kind).fields());
                byChoice[choice][kind] = numbers.computeIfAbsent(new Key(kind, values), key -> {
                    keys.add(key);
                    return keys.size() - 1;
                });
            }
            String names = String.join(",", kinds.get(kind).fields());
            scopes.add(new Scope(
                    kind,
                    "key=" + names + "&search=" + run,
                    List.of("--key=" + names, "--search=" + run),
                    IntStream.range(first, keys.size()).boxed().toList()));
        }
        scopes.add(filteredByLastField());
    }

    private Scope filteredByLastField() {
        String field = kinds.getFirst().fields().getLast();
        String value = Objects.requireNonNull(fields(0).get(field));
        List<Integer> chosen = whole(0).keys().stream()
                .filter(key -> value.equals(fields(key).get(field)))
                .toList();
        return new Scope(0, field + "=" + value, List.of(field + "=" + value), chosen);
    }

    private Map<String, String> values(int choice) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String field : fields) {
            int value = switch (kinds.getFirst().fields().indexOf(field)) {
                case 0 -> choice % CHOICES / FEW;
                case 1 -> choice % FEW;
                default -> choice / CHOICES;
            };
            values.put(field, run + "-" + value);
        }
        return values;
    }

    private static int choiceOf(Play play) {
        return play.key() + play.id() % FEW * CHOICES;
    }

    public String run() {
        return run;
    }

    /** The key of each kind that the play counts on. */
    public int[] of(Play play) {
        return byChoice[choiceOf(play)];
    }

    public Map<String, String> fieldsOf(Play play) {
        return values(choiceOf(play));
    }

    /** The key that a row of an answer names. */
    public int of(int kind, JsonNode row) {
        Map<String, String> values = kinds.get(kind).fields().stream()
                .collect(Collectors.toMap(
                        field -> field, field -> row.required(field).asString()));
        return Objects.requireNonNull(numbers.get(new Key(kind, values)), () -> "nobody asked for " + row);
    }

    public Map<String, String> fields(int key) {
        return keys.get(key).fields();
    }

    public int kindOf(int key) {
        return keys.get(key).kind();
    }

    public int count() {
        return keys.size();
    }

    public List<Scope> scopes() {
        return scopes;
    }

    /** Every key of one kind. */
    public Scope whole(int kind) {
        return scopes.get(kind);
    }
}
