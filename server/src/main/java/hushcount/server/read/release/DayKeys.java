package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.RollupRule;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.view.Day;
import java.util.AbstractList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Matches the fields that an analyst names to a day's key and rollups. */
public record DayKeys(Day day) {
    public List<KeySpec> specs() {
        return day.plan().calibration().parameters().keys();
    }

    /** The id of the catalogue that made a rollup's keys; empty if their fields came from the events. */
    public String catalogueOf(int keyIndex) {
        return specs().get(keyIndex).rule().fromCatalogue().isEmpty() ? "" : catalogue();
    }

    /** The id of the catalogue that the day was counted with; empty if its keys needed none. */
    public String catalogue() {
        return Objects.requireNonNullElse(day.plan().catalogue(), "");
    }

    public boolean has(Set<String> fields) {
        return day.plan().calibration().parameters().indexOfKey(fields) >= 0;
    }

    /** The key or rollup that has exactly these fields. */
    public int keyIndex(Set<String> fields) {
        int index = day.plan().calibration().parameters().indexOfKey(fields);
        if (index < 0) {
            throw noKeyWith(fields);
        }
        return index;
    }

    /**
     * The key or rollup that these names mean, if any. One from the catalogue may have an id beside a name, such as
     * {@code artist_id}, and either of the two stands for both.
     */
    public Optional<KeySpec> namedBy(Set<String> names) {
        return has(names)
                ? Optional.of(specs().get(keyIndex(names)))
                : specs().stream()
                        .filter(spec -> !spec.rule().fromCatalogue().isEmpty()
                                && spec.fields().containsAll(names)
                                && withoutIds(spec.fields()).equals(withoutIds(names)))
                        .findFirst();
    }

    /** The rollup that these names mean, unless a key of the catalogue's items could stand in for it. */
    public Optional<KeySpec> onlySourceOf(Set<String> names, Catalogue catalogue) {
        Set<String> ofItems = new HashSet<>(names);
        Catalogue.DETAILS.forEach(ofItems::remove);
        boolean hasDetails = ofItems.size() < names.size();
        return hasDetails && ofItems.add(catalogue.field()) && has(ofItems) ? Optional.empty() : namedBy(names);
    }

    private static Set<String> withoutIds(Collection<String> fields) {
        return fields.stream()
                .map(field -> Catalogue.NAME_COLUMNS.getOrDefault(field, field))
                .collect(Collectors.toSet());
    }

    /** Refuses a key that has no value in one of these minutes, or whose events its rollup's filter leaves out. */
    public void requireCounted(byte[] key, int[] minutes) {
        int keyIndex = KeyCodec.keyIndex(key, 0);
        requirePublished(keyIndex, minutes);
        if (!specs().get(keyIndex).rule().where().isEmpty()) {
            requireWithinFilter(keyIndex, decode(key));
        }
    }

    public void requirePublished(int keyIndex, int[] minutes) {
        KeySpec spec = specs().get(keyIndex);
        for (int at = 0; spec.standsAlone() && at < minutes.length; at++) {
            if (!spec.isPublishedAt(minutes[at])) {
                int step = spec.minutesPerRelease();
                throw new Refusal(
                        Refusal.Type.BETWEEN_RELEASES,
                        "The rollup %s is published %s, and has no value at %s. Its next release is that of %s. Ask for whole UTC %s."
                                .formatted(
                                        spec.fields(),
                                        spec.rule().publishing().name().toLowerCase(Locale.ROOT),
                                        Minutes.format(minutes[at]),
                                        Minutes.format(minutes[at] / step * step + step - 1),
                                        step == Minutes.PER_DAY ? "days" : "hours"));
            }
        }
    }

    public boolean isWithinFilter(Map<String, String> key) {
        return allows(specs().get(keyIndex(key.keySet())).rule(), key);
    }

    /** These names, or none if they mean a rollup whose filter leaves out one of the values. */
    public Set<String> unlessFilteredOut(Set<String> names, Map<String, String> values) {
        return namedBy(names).stream().allMatch(rollup -> allows(rollup.rule(), values)) ? names : Set.of();
    }

    private static boolean allows(RollupRule rule, Map<String, String> values) {
        return values.entrySet().stream().allMatch(field -> rule.allows(field.getKey(), field.getValue()));
    }

    public void requireWithinFilter(int keyIndex, Map<String, String> values) {
        KeySpec spec = specs().get(keyIndex);
        values.forEach((field, value) -> {
            if (!spec.rule().allows(field, value)) {
                throw new Refusal(
                        Refusal.Type.FILTERED_OUT,
                        "The rollup %s of %s has a filter on %s, which leaves \"%s\" out."
                                .formatted(spec.fields(), Minutes.formatDay(day.number()), field, value));
            }
        });
    }

    /** For fields among which any of the catalogue's names is one that the stored catalogue lacks. */
    public Refusal noKeyWith(Collection<String> fields) {
        return noKeyWith(
                fields,
                Collections.disjoint(fields, Catalogue.DETAILS)
                        ? nearestTo(fields)
                        : "A catalogue's column can stand for a track only if the operator has stored it.");
    }

    public Refusal noKeyWith(Collection<String> fields, String remedy) {
        String keys = fieldsByIndex().stream().map(Object::toString).collect(Collectors.joining(", "));
        return new Refusal(
                Refusal.Type.NO_SUCH_KEY,
                "The fields %s match no key. The keys of %s are %s. %s"
                        .formatted(fields, Minutes.formatDay(day.number()), keys, remedy));
    }

    /** What to add to these fields, or to leave out of them, to name a key. */
    private String nearestTo(Collection<String> given) {
        String missing = fewest(
                fieldsByIndex().stream().filter(key -> key.containsAll(given)).map(key -> without(key, given)));
        if (!missing.isEmpty()) {
            return "Add " + missing + ".";
        }
        String surplus =
                fewest(fieldsByIndex().stream().filter(given::containsAll).map(key -> without(given, key)));
        return surplus.isEmpty() ? "Give exactly the fields of one of them." : "Leave out " + surplus + ".";
    }

    private static List<String> without(Collection<String> fields, Collection<String> others) {
        return fields.stream().filter(field -> !others.contains(field)).toList();
    }

    private static String fewest(Stream<List<String>> choices) {
        List<List<String>> all = choices.toList();
        int least = all.stream().mapToInt(List::size).min().orElse(0);
        return all.stream()
                .filter(fields -> fields.size() == least)
                .map(fields -> String.join(" and ", fields))
                .collect(Collectors.joining(" or "));
    }

    /** The index here of a key or rollup of another day, which settings may have moved. */
    int keyIndex(int index, DayKeys other) {
        return keyIndex(Set.copyOf(other.specs().get(index).fields()));
    }

    /** Another day's keys in this day's encoding, each worked out when it is asked for. */
    public List<byte[]> recode(List<byte[]> keys, DayKeys from) {
        if (fieldsByIndex().equals(from.fieldsByIndex())) {
            return keys;
        }
        return new AbstractList<>() {
            @Override
            public byte[] get(int position) {
                return encode(from.decode(keys.get(position)));
            }

            @Override
            public int size() {
                return keys.size();
            }
        };
    }

    List<List<String>> fieldsByIndex() {
        return specs().stream().map(KeySpec::fields).toList();
    }

    /** A key's values by their fields. */
    public Map<String, String> decode(byte[] key) {
        List<String> fields = specs().get(KeyCodec.keyIndex(key, 0)).fields();
        Map<String, String> values = new HashMap<>();
        KeyCodec.decode(key).forEach(value -> values.put(fields.get(values.size()), value));
        return values;
    }

    public byte[] encode(Map<String, String> values) {
        return encode(keyIndex(values.keySet()), values);
    }

    public byte[] encode(int keyIndex, Map<String, String> values) {
        try {
            return KeyCodec.encode(
                    keyIndex,
                    specs().get(keyIndex).fields().stream()
                            .map(field -> Objects.requireNonNull(values.get(field)))
                            .toList());
        } catch (IllegalArgumentException e) {
            throw new Refusal(400, "The key is not valid: " + e.getMessage() + ".");
        }
    }
}
