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
                    "NULL",
                    "null",
                    "(null)",
                    "None",
                    "NaN",
                    "nan",
                    "NA",
                    "<NA>",
                    "NaT",
                    "N/A",
                    "#N/A",
                    "undefined",
                    "<nil>",
                    "[NULL]",
                    "#REF!",
                    "#NAME?",
                    "#VALUE!",
                    "#DIV/0!",
                    "#NUM!",
                    "#NULL!",
                    "#ERROR!")
            .map(word -> word.getBytes(UTF_8))
            .toArray(byte[][]::new);
    private static final Pattern ROUNDED = Pattern.compile("[0-9]([.,][0-9]+)?[eE]\\+[0-9]{1,2}");
    /** A backslash before anything else, as in AC\DC, is not what a dump writes. */
    private static final Pattern DUMP_ESCAPE = Pattern.compile("\\\\[\\\\'\"0abfnrtv]");
    /** What makes a spreadsheet put a cell between tabs in quotes. */
    private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;\t\r\n]|^ | $|^$");

    private CsvCells() {}

    static @Nullable String checkAny(Value value, boolean quoted) {
        if (!quoted && is(value, DATABASE_NULL)) {
            return "is \\N, a database's null";
        }
        if ((hasFromEnd(value, 3, '+') || hasFromEnd(value, 2, '+'))
                && ROUNDED.matcher(value.toString()).matches()) {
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

    /**
     * Changes the value back, if the user has asked for that. Only a value that is refused otherwise is ever changed, or a file that
     * is sent again as advised would count its other rows a second time.
     */
    static @Nullable String checkAlteration(Value value, EventLayout layout, int source) {
        Alteration alteration = layout.has(CsvHabit.AS_WRITTEN) ? null : Alteration.of(value);
        if (alteration == null
                || !alteration.isLikely(
                        layout.mayHold(source, EventLayout.USER_PART) || layout.mayHold(source, EventLayout.ID_PART))
                || !(layout.holdsIds(source) || alteration.befallsNames())) {
            return null;
        }
        String doubt = alteration.whyNotUndone(value);
        if (doubt != null) {
            return alteration.describe(value) + doubt;
        }
        String original = alteration.original(value);
        if (layout.onlySelects(source) && !Condition.anyLists(layout.conditions, original)) {
            // Such as --where version=2.0.
            return null;
        }
        if (layout.has(CsvHabit.RESTORE)) {
            value.set(original);
            return null;
        }
        return "%s; give %s to read it as %s, or %s if it is right"
                .formatted(
                        alteration.describe(value),
                        CsvHabit.RESTORE.option(),
                        Excerpts.of(original),
                        CsvHabit.AS_WRITTEN.option());
    }

    /** Between tabs, a spreadsheet quotes and a database's dump escapes. Some cells mean one thing to each. */
    static @Nullable String checkBetweenTabs(Value value, boolean quoted, boolean headerIsQuoted) {
        String doubt = null;
        if (!quoted
                && hasBackslash(value)
                && DUMP_ESCAPE.matcher(value.toString()).find()) {
            doubt = "has a backslash, with which a database's dump escapes";
        } else if (quoted
                && !headerIsQuoted
                && !isNullWord(value)
                && !NEEDS_QUOTES.matcher(value.toString()).find()) {
            doubt = "is in quotes, which in a database's dump are part of it";
        }
        return doubt == null
                ? null
                : "%s%s; give %s if the file is one, and otherwise %s"
                        .formatted(shown(value), doubt, CsvHabit.BACKSLASHES.option(), CsvHabit.AS_WRITTEN.option());
    }

    private static boolean hasBackslash(Value value) {
        for (int at = 0; at < value.length; at++) {
            if (value.bytes[at] == '\\') {
                return true;
            }
        }
        return false;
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
