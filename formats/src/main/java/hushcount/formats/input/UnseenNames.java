package hushcount.formats.input;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Finds names that an option gave and no record has. JSON has no header in which a mistyped one would be missed. */
public final class UnseenNames {
    private final List<String> sources;
    private final BitSet unseen = new BitSet();
    private boolean hasRecords;

    private UnseenNames(EventLayout layout, IntStream watched) {
        sources = layout.sources();
        watched.forEach(unseen::set);
    }

    static UnseenNames ofRenamedFields(EventLayout layout) {
        return new UnseenNames(
                layout, IntStream.range(0, layout.sources().size()).filter(source -> !layout.mayBeAbsent(source)));
    }

    public static UnseenNames ofConditions(EventLayout layout) {
        return new UnseenNames(layout, IntStream.of(layout.conditionSources));
    }

    /** The record must have been read by the same layout. */
    public void note(ParsedEvent record) {
        hasRecords = true;
        for (int source = unseen.nextSetBit(0); source >= 0; source = unseen.nextSetBit(source + 1)) {
            unseen.set(source, !record.has(source));
        }
    }

    /** None if there were no records. */
    public List<String> names() {
        return hasRecords ? unseen.stream().mapToObj(sources::get).toList() : List.of();
    }
}
