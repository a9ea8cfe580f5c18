package hushcount.formats.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which fields to take from each record, and where the input keeps them. */
public final class EventLayout {
    private static final String EVENT_ID = "event_id";
    private static final String USER = "user";
    private static final String TIME = "time";
    static final int UNREAD = -1;
    static final int ID_PART = 0;
    static final int USER_PART = 1;
    static final int FIRST_FIELD_PART = 2;

    private final List<String> sources = new ArrayList<>();
    private final Wanted paths = new Wanted();
    private final int sourcesOfParts;
    private final TimeFormat timeFormat;
    /** Sources that a CSV header may lack. */
    private final BitSet mayBeAbsent = new BitSet();
    /** Sources that are names and not keys, and may be empty. */
    private final BitSet freeText = new BitSet();

    /** The free text but for columns such as artist_id. */
    private final BitSet names = new BitSet();

    private boolean takesArrays;
    private int flagSource = UNREAD;
    private int sourceWithOtherNames = UNREAD;
    private @Nullable Pattern otherNames;
    private Predicate<String> tellingValues = _ -> false;
    private boolean hasOneLineRows;
    private Set<CsvHabit> habits = Set.of();
    /** For each of an event's parts, the sources that may hold it, in the order that they are tried. */
    final int[][] choices;

    final List<Condition> conditions;
    final int[] conditionSources;

    /**
     * The layout that a command's options describe. Its refusals name the options that settle them.
     *
     * @param fields the key fields that the cluster needs, in the order of {@link ParsedEvent#field}
     * @param names for a field (or {@code event_id}, {@code user} or {@code time}), its names in the input: the first
     *     that has a value is taken. In JSON a dot also reaches into an object or array: {@code context.country}.
     * @param readIds false if the caller makes the event ids itself
     */
    public EventLayout(
            List<String> fields,
            Map<String, List<String>> names,
            List<Condition> conditions,
            TimeFormat timeFormat,
            boolean readIds) {
        this(readIds ? List.of(EVENT_ID, USER, TIME) : List.of(USER, TIME), fields, names, conditions, timeFormat);
    }

    private EventLayout(
            List<String> parts,
            List<String> fields,
            Map<String, List<String>> names,
            List<Condition> conditions,
            TimeFormat timeFormat) {
        this.timeFormat = timeFormat;
        this.conditions = conditions;
        choices = new int[FIRST_FIELD_PART + fields.size() + 1][];
        choices[ID_PART] = parts.contains(EVENT_ID) ? sources(EVENT_ID, names) : new int[0];
        choices[USER_PART] = parts.contains(USER) ? sources(USER, names) : new int[0];
        for (int field = 0; field < fields.size(); field++) {
            choices[FIRST_FIELD_PART + field] = sources(fields.get(field), names);
        }
        choices[timePart()] = parts.contains(TIME) ? sources(TIME, names) : new int[0];
        sourcesOfParts = sources.size();
        conditionSources =
                conditions.stream().map(Condition::name).mapToInt(this::source).toArray();
    }

    /**
     * For records that are not events, such as a list of keys. Only {@link ParsedEvent#field} is read.
     *
     * @param optional those of the fields that are free text, and empty where a record lacks them. The input must still
     *     have one that is renamed.
     */
    public static EventLayout ofFields(List<String> fields, List<String> optional, Map<String, String> renamed) {
        return ofFields(fields, optional, renamed, field -> field);
    }

    /** The same, but a field that is not renamed is first sought under the name that answers give it. */
    public static EventLayout ofFields(
            List<String> fields, List<String> optional, Map<String, String> renamed, UnaryOperator<String> inAnswers) {
        Map<String, List<String>> names = new HashMap<>();
        fields.forEach(field -> names.put(
                field, Stream.of(inAnswers.apply(field), field).distinct().toList()));
        renamed.forEach((field, name) -> names.put(field, List.of(name)));
        EventLayout layout = new EventLayout(List.of(), fields, names, List.of(), TimeFormat.RFC_3339);
        layout.mayBeAbsent.set(0, layout.sources.size());
        BitSet keys = new BitSet();
        for (String field : fields) {
            int source = layout.source(renamed.getOrDefault(field, field));
            (optional.contains(field) ? layout.freeText : keys).set(source);
            layout.names.set(source, !field.endsWith("_id"));
            if (!optional.contains(field) || renamed.containsKey(field)) {
                layout.mayBeAbsent.clear(source);
            }
        }
        layout.freeText.andNot(keys);
        layout.names.and(layout.freeText);
        return layout;
    }

    /** Lets free text be a JSON array. It must be called before the layout is used. */
    public EventLayout withArrays() {
        takesArrays = true;
        return this;
    }

    /** Lets the input's column of this name, if it is read, be JSON's true or false. It must be called before the layout is used. */
    public EventLayout withFlag(String name) {
        flagSource = sources.indexOf(name);
        return this;
    }

    /**
     * For an optional column that must not be overlooked: input that lacks it, and has a column whose {@link CsvHeader#folded} name
     * fits the pattern, is refused. So is a record that lacks it, and has an unread value which {@code telling} accepts. It must be
     * called before the layout is used.
     */
    public EventLayout withOtherNames(String name, Pattern folded, Predicate<String> telling) {
        tellingValues = telling;
        sourceWithOtherNames = sources.indexOf(name);
        otherNames = folded;
        return this;
    }

    /** The source that a name which is not read probably stands for, or {@link #UNREAD}. */
    int sourceMeantBy(String name) {
        return otherNames != null && otherNames.matcher(CsvHeader.folded(name)).matches()
                ? sourceWithOtherNames
                : UNREAD;
    }

    /** The source that {@link #withOtherNames} has named, or {@link #UNREAD}. */
    int sourceWithOtherNames() {
        return sourceWithOtherNames;
    }

    /** Whether an unread value probably belongs to that source. */
    boolean isTelling(String value) {
        return tellingValues.test(value);
    }

    /** The rest of a sentence about that source. */
    String adviceIfMeant(int source, String name) {
        return "is missing, but there is \"%2$s\". Give --field '%1$s=%2$s', or leave that column out"
                .formatted(sources.get(source), Excerpts.of(name));
    }

    /** Says whether each line of CSV is a row, whatever quote it leaves open. It must be called before the layout is used. */
    public EventLayout withOneLineRows(boolean oneLine) {
        hasOneLineRows = oneLine;
        return this;
    }

    /** It must be called before the layout is used. */
    public EventLayout withHabits(Set<CsvHabit> ofCsv) {
        habits = ofCsv;
        return this;
    }

    /** The layout that the HTTP interface takes: fields under their own names, and RFC 3339 times. */
    public static EventLayout standard(List<String> fields) {
        return new EventLayout(fields, Map.of(), List.of(), TimeFormat.RFC_3339, true);
    }

    private int[] sources(String field, Map<String, List<String>> names) {
        return names.getOrDefault(field, List.of(field)).stream()
                .mapToInt(this::source)
                .toArray();
    }

    private int source(String name) {
        if (!sources.contains(name)) {
            paths.add(name, sources.size());
            sources.add(name);
        }
        return sources.indexOf(name);
    }

    int timePart() {
        return choices.length - 1;
    }

    boolean isField(int part) {
        return part >= FIRST_FIELD_PART && part < timePart();
    }

    /** Where a record should have its time, unless the layout {@link #listsKeys}. */
    int timeSource() {
        return choices[timePart()][0];
    }

    /** Whether only conditions read it. */
    boolean onlySelects(int source) {
        return source >= sourcesOfParts;
    }

    boolean takesFlag(int source) {
        return onlySelects(source) || source == flagSource;
    }

    int fieldCount() {
        return timePart() - FIRST_FIELD_PART;
    }

    boolean mayBeAbsent(int source) {
        return mayBeAbsent.get(source);
    }

    boolean isFreeText(int source) {
        return freeText.get(source);
    }

    boolean mayBeEmpty(int source) {
        return mayBeAbsent(source) || isFreeText(source);
    }

    boolean takesArrays() {
        return takesArrays;
    }

    boolean takesArray(int source) {
        return takesArrays && isFreeText(source);
    }

    boolean has(CsvHabit habit) {
        return habits.contains(habit);
    }

    /** Whether its values are ids, and not names such as titles. */
    boolean holdsIds(int source) {
        return !names.get(source);
    }

    boolean hasOneLineRows() {
        return hasOneLineRows;
    }

    /** Whether it is read for key fields and nothing else. */
    boolean holdsOnlyFields(int source) {
        return IntStream.range(0, choices.length).noneMatch(part -> !isField(part) && mayHold(source, part))
                && IntStream.of(conditionSources).noneMatch(selecting -> selecting == source);
    }

    boolean mayHold(int source, int part) {
        for (int choice : choices[part]) {
            if (choice == source) {
                return true;
            }
        }
        return false;
    }

    /** The distinct names that are read. */
    public List<String> sources() {
        return sources;
    }

    /** The parts of a nested record that are read. */
    public Wanted paths() {
        return paths;
    }

    public Wanted pathsWithout(BitSet unread) {
        Wanted rest = new Wanted();
        IntStream.range(0, sources.size())
                .filter(source -> !unread.get(source))
                .forEach(source -> rest.add(sources.get(source), source));
        return rest;
    }

    /** Whether its records are keys to look up, and not events. */
    boolean listsKeys() {
        return choices[timePart()].length == 0;
    }

    /** The sentences, if any, that end a message about a source which the input lacks. */
    String adviceIfMissing(int source) {
        if (!timeFormat.hasOptions()) {
            return "";
        }
        return ". Give the input's own name with --field"
                + (mayHold(source, ID_PART) ? ", or --ids-from-content if its events have no ids" : "");
    }

    TimeFormat timeFormat() {
        return timeFormat;
    }
}
