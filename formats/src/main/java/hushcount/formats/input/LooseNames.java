package hushcount.formats.input;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/**
 * Finds the members of a key's or a catalogue's JSON record in any spelling, as a CSV header's names are found. Such records have
 * optional members, so a {@code Released} that is overlooked would not be missed. The exact name comes first.
 */
final class LooseNames {
    private static final int MOST_REMEMBERED = 256;
    private static final int MOST_CHARS_REMEMBERED = 64;

    /**
     * @param spelt what the name is another spelling of
     * @param meant the source that it probably stands for, although it is no spelling of it
     */
    private record Meaning(Wanted spelt, int meant) {}

    private final EventLayout layout;
    private final ParsedEvent event;
    private final Map<String, Meaning> meanings = new HashMap<>();
    private final BitSet foundExactly = new BitSet();
    private @Nullable String otherName;
    private @Nullable String pathOfTellingValue;

    LooseNames(EventLayout layout, ParsedEvent event) {
        this.layout = layout;
        this.event = event;
    }

    void beginRecord() {
        foundExactly.clear();
        otherName = null;
        pathOfTellingValue = null;
    }

    /** What is wanted of a member of the outermost object. */
    Wanted member(String name, boolean isNull) {
        Wanted exact = layout.paths().named(name);
        if (exact.isValue() && !foundExactly.get(exact.source)) {
            foundExactly.set(exact.source);
            event.forget(exact.source);
        }
        if (!exact.isNothing()) {
            return exact;
        }
        Meaning meaning = meaningOf(name);
        otherName = meaning.meant == EventLayout.UNREAD || isNull ? otherName : name;
        return meaning.spelt.isValue() && !foundExactly.get(meaning.spelt.source) ? meaning.spelt : Wanted.NOTHING;
    }

    /** Takes text that is not read, at any depth. */
    void passOver(JsonParser text) {
        if (layout.sourceWithOtherNames() != EventLayout.UNREAD && layout.isTelling(text.getString())) {
            pathOfTellingValue = text.streamReadContext()
                    .pathAsPointer()
                    .toString()
                    .substring(1)
                    .replace('/', '.');
        }
    }

    void endRecord() {
        int overlooked = layout.sourceWithOtherNames();
        if (pathOfTellingValue != null && !event.has(overlooked)) {
            event.refuse(overlooked, layout.adviceIfMeant(overlooked, pathOfTellingValue));
        }
        if (otherName != null) {
            int source = meaningOf(otherName).meant;
            if (event.value(source).length <= 0 && event.itemsOf(source).isEmpty()) {
                event.refuse(source, layout.adviceIfMeant(source, otherName));
            }
        }
    }

    private Meaning meaningOf(String name) {
        Meaning meaning = meanings.get(name);
        if (meaning == null) {
            Wanted spelt = layout.sources().stream()
                    .filter(source -> CsvHeader.folded(source).equals(CsvHeader.folded(name)))
                    .findFirst()
                    .map(layout.paths()::named)
                    .orElse(Wanted.NOTHING);
            meaning = new Meaning(spelt, layout.sourceMeantBy(name));
            if (meanings.size() < MOST_REMEMBERED && name.length() <= MOST_CHARS_REMEMBERED) {
                meanings.put(name, meaning);
            }
        }
        return meaning;
    }
}
