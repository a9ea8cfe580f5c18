package hushcount.formats.output;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Spells a value once for a run of rows: a release has one minute and one standard deviation. */
final class LastText {
    private final Function<Object, String> spell;
    private @Nullable Object value;
    private String text = "";

    LastText(Function<Object, String> spell) {
        this.spell = spell;
    }

    String of(Object next) {
        if (!next.equals(value)) {
            value = next;
            text = spell.apply(next);
        }
        return text;
    }
}
