package hushcount.formats.input;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Warns, once for each field, of ids that were read as they stand and yet look like an {@link Alteration}. They are JSON's and
 * Parquet's text, which is always exact, and the forms that CSV does not refuse. For any thread.
 */
public final class AlteredIds {
    private final Consumer<String> warnings;
    private final Set<String> warnedOf = ConcurrentHashMap.newKeySet();

    public AlteredIds(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    /** The record must be valid, and not skipped. */
    public void note(ParsedEvent record) {
        EventLayout layout = record.layout();
        if (record.isFromAnswer() || layout.has(CsvHabit.AS_WRITTEN)) {
            return;
        }
        for (int part = 0; part < layout.timePart(); part++) {
            if (layout.choices[part].length == 0) {
                continue;
            }
            int source = record.sourceOfPart(part);
            Alteration alteration = Alteration.of(record.value(source));
            if (alteration != null
                    && (layout.holdsIds(source) || alteration.befallsNames())
                    && warnedOf.add(layout.sources().get(source))) {
                warnings.accept(("A value of \"%s\" %s. Such values are taken as they stand. If an export has changed"
                                + " them, they do not match the real ones.")
                        .formatted(layout.sources().get(source), alteration.describe(record.value(source))));
            }
        }
    }
}
