package hushcount.server.read;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The distinct keys that a request names, in one day's encoding, and the groups that each counts in. */
final class KeyList {
    private final Release release;
    private final Catalogue catalogue;
    private final Details details;
    private final List<String> fields;
    private final List<String> groupBy;
    private final List<byte[]> encoded = new ArrayList<>();
    private final List<List<List<String>>> groups = new ArrayList<>();
    private final Map<ByteBuffer, Integer> positions = new HashMap<>();
    private final Map<Set<String>, Integer> keyIndexes = new HashMap<>();

    KeyList(Release release, Catalogue catalogue, List<String> groupBy) {
        this.release = release;
        this.catalogue = catalogue;
        this.groupBy = groupBy;
        details = new Details(catalogue);
        fields = release.parameters().fields();
    }

    List<byte[]> encoded() {
        return encoded;
    }

    /** Each is its values of {@code group_by}. */
    List<List<String>> groupsOf(int key) {
        return groups.get(key);
    }

    /** Takes a key's fields and labels. Details in place of its item stand for every item that has them. */
    void add(Map<String, String> given) {
        Map<String, String> wanted = catalogue.chosenBy(given, fields);
        if (wanted.isEmpty()) {
            if (!addOne(given, wanted)) {
                throw new Refusal(400, "It repeats an earlier key, whose noise would count twice.");
            }
            return;
        }
        List<String> items =
                catalogue.itemsWith(wanted).limit(KeyListBody.MOST_KEYS + 1).toList();
        if (items.isEmpty()) {
            throw new Refusal(
                    404,
                    "The catalogue has no %s with %s. Names must match exactly."
                            .formatted(
                                    catalogue.field(),
                                    wanted.entrySet().stream()
                                            .map(detail -> detail.getKey() + " \"" + detail.getValue() + "\"")
                                            .collect(Collectors.joining(" and "))));
        }
        for (String item : items) {
            Map<String, String> one = new HashMap<>(given);
            one.keySet().removeAll(wanted.keySet());
            one.put(catalogue.field(), item);
            // Two artists that are both asked for may share a track.
            var _ = addOne(one, wanted);
        }
    }

    /** False if the key was in all of these groups already. */
    private boolean addOne(Map<String, String> given, Map<String, String> wanted) {
        for (String name : groupBy) {
            if (!given.containsKey(name)
                    && !(catalogue.describes(name, fields) && given.containsKey(catalogue.field()))) {
                throw new Refusal(400, "It lacks \"" + name + "\", which group_by names.");
            }
        }
        List<List<String>> own = details.groupsOf(given, wanted, groupBy);
        given.keySet().removeIf(name -> groupBy.contains(name) && !fields.contains(name));
        byte[] key = release.keys().encode(keyIndexes.computeIfAbsent(given.keySet(), release.keys()::keyIndex), given);
        Integer earlier = positions.putIfAbsent(ByteBuffer.wrap(key), encoded.size());
        if (earlier == null) {
            KeyListBody.requireRoom(encoded.size() + 1);
            encoded.add(key);
            groups.add(own);
            return true;
        }
        List<List<String>> before = groups.get(earlier);
        groups.set(
                earlier, Stream.concat(before.stream(), own.stream()).distinct().toList());
        return groups.get(earlier).size() > before.size();
    }
}
