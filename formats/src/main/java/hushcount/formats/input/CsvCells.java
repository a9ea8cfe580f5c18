package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent.Value;
import hushcount.formats.output.FormulaGuard;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * CSV has no types, so the nulls and fractions that JSON would show arrive as text. Taken as they are, they would merge
 * listeners, events or keys, or split them. Each check returns the rest of a sentence about the field, or null.
 */
final class CsvCells {
    private static final byte[] DATABASE_NULL = "\\N".getBytes(UTF_8);
    private static final byte[][] SQL_NULLS = {"NULL".getBytes(UTF_8), "null".getBytes(UTF_8)};
    private static final byte[][] NULL_WORDS = Stream.of(
                    "NULL", "null", "(null)", "None", "NaN", "nan", "NA", "<NA>", "NaT", "N/A", "#N/A", "undefined")
            .map(word -> word.getBytes(UTF_8))
            .toArray(byte[][]::new);
    private static final Pattern ROUNDED = Pattern.compile("[0-9]([.,][0-9]+)?[eE]\\+[0-9]{2}");
    private static final Pattern WHOLE_WITH_FRACTION = Pattern.compile("-?[0-9]+\\.0");

    private CsvCells() {}

    static @Nullable String checkAny(Value value, boolean quoted) {
        if (!quoted && is(value, DATABASE_NULL)) {
            return "is \\N, a database's null";
        }
        if (hasFromEnd(value, 3, '+') && ROUNDED.matcher(value.toString()).matches()) {
            return shown(value) + "looks rounded by a spreadsheet; export the column as text";
        }
        return null;
    }

    /** In a key these words are text: NA is Namibia, and None a title. */
    static @Nullable String checkId(Value value, boolean quoted) {
        return !quoted && isNullWord(value)
                ? shown(value) + "is how programs write a null; if it is an id, put it in quotes"
                : null;
    }

    /** Outside an id, only a database's own spellings count. */
    static boolean spellsNull(Value value, boolean quoted, boolean isId) {
        return !quoted && (is(value, DATABASE_NULL) || (isId ? isNullWord(value) : isAny(value, SQL_NULLS)));
    }

    /** For a value that may be empty. Taken as text, a dump's nulls would be an artist named NULL, and a large one. */
    static void emptyIfNull(Value value, boolean quoted) {
        value.wasNullWord = !quoted && isNullWord(value);
        if (value.wasNullWord || (!quoted && is(value, DATABASE_NULL))) {
            value.length = 0;
        }
    }

    private static boolean isNullWord(Value value) {
        return isAny(value, NULL_WORDS);
    }

    private static boolean isAny(Value value, byte[][] words) {
        for (byte[] word : words) {
            if (is(value, word)) {
                return true;
            }
        }
        return false;
    }

    /** A data frame writes 42 as 42.0 once its column has a gap, which would give one listener two budgets. */
    static @Nullable String checkUser(Value value) {
        return hasFromEnd(value, 2, '.')
                        && WHOLE_WITH_FRACTION.matcher(value.toString()).matches()
                ? shown(value) + "is a number with a fraction; export the column as text or integers"
                : null;
    }

    /** A mistyped key is not refused by the cluster: it reads as pure noise. */
    static @Nullable String checkTypedKey(Value value) {
        return FormulaGuard.isGuarded(value.toString())
                ? shown(value) + "starts with the apostrophe that keeps a spreadsheet from running it; take that off,"
                        + " or give the keys as JSON"
                : null;
    }

    static void removeFormulaGuard(Value value) {
        if (FormulaGuard.isGuarded(value.toString())) {
            System.arraycopy(value.bytes, 1, value.bytes, 0, --value.length);
        }
    }

    private static boolean is(Value value, byte[] word) {
        return value.length == word.length && Arrays.equals(value.bytes, 0, word.length, word, 0, word.length);
    }

    /** Spares nearly every cell the making of a string. */
    private static boolean hasFromEnd(Value value, int distance, char expected) {
        return value.length > distance && value.bytes[value.length - distance] == expected;
    }

    private static String shown(Value value) {
        return "(" + Excerpts.of(value.toString()) + ") ";
    }
}
