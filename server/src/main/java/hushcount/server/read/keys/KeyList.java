package hushcount.server.read.keys;

import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.edition.Overlaps;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.row.Details;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The distinct keys that a request names, in one day's encoding, and the groups that each counts in. */
public final class KeyList {
    /** Its array, and its places in the list and the map. */
    private static final int BYTES_PER_KEY = 124;

    /** What only the work of finding repeats needs: a key's or group's place in its map. */
    private static final int BYTES_PER_POSITION = 96;

    private static final int BYTES_PER_MEMBERSHIP = 32;

    /** A key's groups are a small list up to so many, and then a set, in which a repeat is found at once. */
    private static final int MOST_LISTED_GROUPS = 16;

    private static final int BYTES_PER_SET_MEMBER = 48;

    private final Room room;
    private final Release release;
    private final Catalogue catalogue;
    private final Details details;
    private final Naming naming;
    private final KeyCompletion completion;
    private final List<String> groupBy;
    private final Set<String> noLabels;
    private final List<byte[]> encoded = new ArrayList<>();
    /** By key. */
    private final List<Collection<Group>> memberships = new ArrayList<>();

    private final List<Group> groups = new ArrayList<>();
    private final Map<ByteBuffer, Group> byLabels = new HashMap<>();
    private final Map<ByteBuffer, Integer> positions = new HashMap<>();
    private final Map<Set<String>, Integer> keyIndexes = new HashMap<>();
    /** Before repeats are merged, so that a body cannot ask for the same large label without end. */
    private int named;

    private int unwatched;

    /** The keys that the request gives themselves, rather than by their details. */
    private final BitSet spelledOut = new BitSet();

    /** Whether some key is an artist, an album or the like, read by its items or from a rollup. */
    private boolean usesCatalogue;

    private boolean byItems;
    private long reserved;

    KeyList(Release release, KeyCompletion completion, List<String> groupBy, Set<String> noLabels, Room room) {
        this.room = room;
        this.release = release;
        this.completion = completion;
        catalogue = completion.editions().present();
        this.groupBy = groupBy;
        this.noLabels = noLabels;
        details = new Details(catalogue);
        naming = completion.naming();
    }

    public List<byte[]> encoded() {
        return encoded;
    }

    /** In the order of their first keys. */
    public List<Group> groups() {
        return groups;
    }

    /** For one sum, that of all keys. */
    public SharedEvents sharedByAll() {
        return new SharedEvents(completion.days(), day -> {
            BitSet sums = new BitSet();
            sums.set(0, overlap(encoded, overlapsOn(day)));
            return sums;
        });
    }

    /** For the sum of each group. */
    public SharedEvents sharedInGroups() {
        return new SharedEvents(completion.days(), day -> {
            Overlaps overlaps = overlapsOn(day);
            BitSet sums = new BitSet();
            for (int group = 0; group < groups.size(); group++) {
                sums.set(
                        group,
                        overlap(groups.get(group).keys().mapToObj(encoded::get).toList(), overlaps));
            }
            return sums;
        });
    }

    private boolean overlap(List<byte[]> keys, Overlaps overlaps) {
        return keys.size() > 1 && (mayOverlap() ? overlaps.existAmong(keys) : overlaps.existWithinRollups(keys));
    }

    boolean needsItems() {
        return mixesUnits() || sharesItems();
    }

    /** Whether some key is of a rollup of events that has no estimates, on a day when the main key has them. */
    public boolean hasUnmeasuredRollup() {
        return keyIndexes.entrySet().stream()
                .filter(rollup -> unitOf(rollup.getValue()) == Counted.EVENTS)
                .anyMatch(rollup ->
                        completion.days().stream().anyMatch(day -> lacksEstimates(day.parameters(), rollup.getKey())));
    }

    private static boolean lacksEstimates(Parameters day, Set<String> rollup) {
        int index = day.indexOfKey(rollup);
        return index >= 0
                && day.estimation().enabled()
                && !day.hasTallies(index)
                && day.keys().get(index).rule().kept().rows().isEmpty();
    }

    /** Whether one key's events would stand beside another's listeners. */
    private boolean mixesUnits() {
        return keyIndexes.values().stream().map(this::unitOf).distinct().count() > 1;
    }

    private Counted unitOf(int keyIndex) {
        return Counted.by(release.keys(), Set.of(keyIndex), completion.days());
    }

    /** Whether a rollup's key shares an item with another key, which would be a plain repeat if both were read by items. */
    private boolean sharesItems() {
        Bridge bridge = new Bridge(naming, release.keys(), completion.editions());
        return mayOverlap()
                && Editions.alike(completion.days()).stream()
                        .anyMatch(alike -> overlapsOn(alike.getFirst()).existBetweenRollups(encoded, bridge::meet));
    }

    /** Keys that the catalogue has no part in are added as they are given. */
    private boolean mayOverlap() {
        return usesCatalogue && keyIndexes.size() > 1;
    }

    private Overlaps overlapsOn(Release day) {
        return completion.editions().overlapsOn(day, release.keys(), room);
    }

    /** Forgets its keys. From now on, a rollup's key stands for its items if the catalogue has any. */
    void restartByItems() {
        byItems = true;
        encoded.clear();
        memberships.clear();
        byLabels.clear();
        positions.clear();
        spelledOut.clear();
        keyIndexes.clear();
        named = 0;
        room.reuse(reserved);
        reserved = 0;
    }

    /** To be called after the last key. */
    void finish() {
        if (mixesUnits()) {
            throw new Refusal(
                    404,
                    "Some of these keys have only a count of listeners, and others only one of events. Ask for them apart.");
        }
        for (int key = 0; key < memberships.size(); key++) {
            for (Group group : memberships.get(key)) {
                if (group.isEmpty()) {
                    groups.add(group);
                }
                group.add(key);
            }
        }
        room.reuse((long) (positions.size() + byLabels.size()) * BYTES_PER_POSITION
                + (long) named * (BYTES_PER_MEMBERSHIP - 2 * Integer.BYTES));
        positions.clear();
        byLabels.clear();
        memberships.clear();
    }

    /** Takes a key's fields and labels. Details in place of its item stand for every item that has them. */
    void add(Map<String, String> key) {
        int namedBefore = named;
        addEach(byItems ? completion.byItemsIfAny(key, groupBy) : completion.withIds(key, groupBy));
        if (named == namedBefore) {
            throw completion.notWatched();
        }
    }

    private void addEach(KeyCompletion.Completed completed) {
        Map<String, String> given = completed.key();
        Set<String> fields =
                completed.byItems() ? naming.fields() : naming.fieldsIn(given.keySet(), groupBy, catalogue);
        Map<String, String> wanted = catalogue.chosenBy(given, fields);
        if (wanted.isEmpty()) {
            addOne(given, fields, wanted);
            return;
        }
        Iterator<String> items = catalogue.itemsWith(wanted).iterator();
        if (!items.hasNext()) {
            throw new Refusal(
                    404,
                    "The catalogue has no %s with %s. Names must match exactly."
                            .formatted(
                                    catalogue.field(),
                                    wanted.entrySet().stream()
                                            .map(detail -> detail.getKey() + " \"" + detail.getValue() + "\"")
                                            .collect(Collectors.joining(" and "))));
        }
        while (items.hasNext()) {
            Map<String, String> one = new HashMap<>(given);
            one.keySet().removeAll(wanted.keySet());
            one.put(catalogue.field(), items.next());
            addOne(one, fields, wanted);
        }
    }

    private void reserve(long bytes) {
        room.reserve(bytes);
        reserved += bytes;
    }

    private Group groupOf(List<String> labels) {
        byte[] packed = Group.pack(labels);
        return byLabels.computeIfAbsent(ByteBuffer.wrap(packed), _ -> {
            Group group = new Group(packed);
            reserve(BYTES_PER_POSITION + group.heapBytes());
            return group;
        });
    }

    private void addOne(Map<String, String> given, Set<String> fields, Map<String, String> wanted) {
        Map<String, String> values = new HashMap<>(given);
        values.keySet()
                .removeIf(name -> groupBy.contains(name)
                        && !fields.contains(name)
                        && (!noLabels.contains(name) || catalogue.columns().contains(name)));
        List<List<String>> labels = labelsOf(given, fields, wanted);
        if (values.containsKey(WatchList.FIELD)) {
            addWatches(values, labels, wanted, given.keySet());
        } else {
            addWhole(values, labels, wanted);
        }
    }

    /** Each of a track's groups gets the watches that a look-up of that group would. */
    private void addWatches(
            Map<String, String> values, List<List<String>> labels, Map<String, String> wanted, Set<String> givenNames) {
        Map<Map<String, String>, List<List<String>>> labelsByWatch = new LinkedHashMap<>();
        for (List<String> group : labels) {
            Map<String, String> ofGroup = new HashMap<>(wanted);
            groupBy.stream()
                    .filter(name -> !givenNames.contains(name))
                    .forEach(name -> ofGroup.put(name, group.get(groupBy.indexOf(name))));
            for (Map<String, String> watch : completion.withTimes(values, ofGroup)) {
                labelsByWatch.computeIfAbsent(watch, _ -> new ArrayList<>()).add(group);
            }
        }
        // An album's earlier single is not watched with it, and is left out of its sum.
        if (labelsByWatch.isEmpty()) {
            KeyListBody.requireRoom(++unwatched);
        }
        labelsByWatch.forEach((watch, own) -> addWhole(watch, own, wanted));
    }

    /** Those of each group that a key counts in. */
    private List<List<String>> labelsOf(Map<String, String> given, Set<String> fields, Map<String, String> wanted) {
        for (String name : groupBy) {
            if (catalogue.describes(name, fields)
                    && details.joins(given.getOrDefault(catalogue.field(), ""), name, given.getOrDefault(name, ""))) {
                given.remove(name);
            }
            if (!given.containsKey(name)
                    && !(catalogue.describes(name, fields) && given.containsKey(catalogue.field()))) {
                throw new Refusal(400, "The key lacks \"" + name + "\", which group_by names.");
            }
        }
        return details.groupsOf(given, wanted, groupBy);
    }

    /** @param values the key's fields, without its labels */
    private void addWhole(Map<String, String> values, List<List<String>> labels, Map<String, String> wanted) {
        List<Group> own = List.copyOf(labels.stream().map(this::groupOf).toList());
        reserve((long) BYTES_PER_MEMBERSHIP * own.size());
        KeyListBody.requireRoom(++named);
        int keyIndex = keyIndexes.computeIfAbsent(values.keySet(), release.keys()::keyIndex);
        if (!wanted.isEmpty()
                || !Collections.disjoint(values.keySet(), catalogue.columns())
                || Editions.giveDetailsTo(release.keys().specs().get(keyIndex))) {
            usesCatalogue = true;
        }
        byte[] key = release.keys().encode(keyIndex, values);
        Integer earlier = positions.putIfAbsent(ByteBuffer.wrap(key), encoded.size());
        int position = earlier == null ? encoded.size() : earlier;
        if (earlier == null) {
            reserve(BYTES_PER_KEY + key.length);
            encoded.add(key);
            memberships.add(own);
        } else if (!join(position, own) && wanted.isEmpty() && spelledOut.get(position)) {
            // An artist may share a track with any other key, so only one that is spelled out twice is a mistake.
            throw new Refusal(400, "It repeats an earlier key, whose noise would count twice.");
        }
        if (wanted.isEmpty()) {
            spelledOut.set(position);
        }
    }

    /** False if the key was in all of these groups already. */
    private boolean join(int key, List<Group> more) {
        Collection<Group> own = memberships.get(key);
        int before = own.size();
        if (own instanceof Set<Group>) {
            own.addAll(more);
            reserve((long) BYTES_PER_SET_MEMBER * (own.size() - before));
            return own.size() > before;
        }
        List<Group> all = Stream.concat(own.stream(), more.stream()).distinct().toList();
        boolean many = all.size() > MOST_LISTED_GROUPS;
        reserve(many ? (long) BYTES_PER_SET_MEMBER * all.size() : 0);
        memberships.set(key, many ? new LinkedHashSet<>(all) : all);
        return all.size() > before;
    }
}
