package hushcount.formats.input;

import hushcount.formats.input.ParsedEvent.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which an export changes an id, so that it would count under another key. Each form could also be a real id, such as
 * the title {@code 2.0}, so none is undone unless the user asks.
 */
enum Alteration {
    /** By pandas, once a column of integers has a gap. Spark and Java write the larger ones with an exponent. */
    FRACTION(
            "-?[0-9]+[.,]0+|-?[1-9]\\.[0-9]+E([7-9]|1[0-9])",
            "is a number with a fraction, as data frames write a column of ids that has a gap",
            text -> new BigDecimal(text.replace(',', '.')).stripTrailingZeros().toPlainString()),
    /** By Metabase and spreadsheets, in any locale. Four groups between dots are rather an IP address. */
    GROUPED_DIGITS(
            "-?[1-9][0-9]{0,2}((([,'\u2019\u00A0\u202F])[0-9]{3})+|( [0-9]{3}){2,}|(\\.[0-9]{3}){2}|(,[0-9]{2})+,[0-9]{3})([.,]0{1,2})?",
            "is a number with separators between its thousands", Alteration::withoutGrouping),
    /** By Superset and others. Superset also puts a backslash before each bar of such a cell. */
    FORMULA_GUARD(
            "(?s)'+(\"\"|\\s*)[-=+@|%\uFF1D\uFF0B\uFF0D\uFF20].*|\t[-=+@].*",
            "starts with the apostrophe or tab that keeps a spreadsheet from running it",
            text -> text.substring(1).replace("\\|", "|")),
    /** So that a spreadsheet keeps its leading zeros. */
    TEXT_FORMULA("=\"[^\"]*\"", "is a spreadsheet's formula for text", text -> text.substring(2, text.length() - 1)),
    PYTHON_BYTES("b'[^'\\\\]*'", "is how Python prints bytes", text -> text.substring(2, text.length() - 1)),
    /** By mongoexport. */
    OBJECT_ID(
            "ObjectId\\([\"']?[0-9a-f]{24}[\"']?\\)",
            "is how MongoDB prints an id",
            text -> text.substring("ObjectId".length()).replaceAll("[()\"']", "")),
    /** As common among real ids, such as {@code 12.345}. */
    PERHAPS_GROUPED_DIGITS(
            "-?[1-9][0-9]{0,2}((\\.[0-9]{3})+| [0-9]{3})",
            "may be a number with separators between its thousands", Alteration::withoutGrouping),
    /** As common among real titles, such as {@code '39}. */
    PERHAPS_TEXT_MARK(
            "'[0-9]+", "may start with the apostrophe that marks a number as text", text -> text.substring(1));

    private static final List<Alteration> ALL = List.of(values());
    /** A double holds every integer of so many digits. */
    private static final int MOST_EXACT_DIGITS = 15;

    /** Of 64 bits, with a fraction and separators in ASCII. */
    private static final int MOST_BYTES_OF_NUMBER = 30;

    private static final Pattern EXACT_INTEGER = Pattern.compile("-?[0-9]{1," + MOST_EXACT_DIGITS + "}");

    private final Pattern form;
    private final String description;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final UnaryOperator<String> undo;

    Alteration(String form, String description, UnaryOperator<String> undo) {
        this.form = Pattern.compile(form);
        this.description = description;
        this.undo = undo;
    }

    static @Nullable Alteration of(Value value) {
        if (value.length < 2 || !mayBeAny(value.bytes, value.length)) {
            return null;
        }
        String text = value.toString();
        // 1,000 is a thousand, although it also has the form of a one with a fraction.
        if (GROUPED_DIGITS.form.matcher(text).matches()) {
            return GROUPED_DIGITS;
        }
        return ALL.reversed().stream()
                .filter(each -> each.form.matcher(text).matches())
                .findFirst()
                .orElse(null);
    }

    /** Spares nearly every value the making of a string. */
    private static boolean mayBeAny(byte[] bytes, int length) {
        return switch (bytes[0]) {
            case '\'', '\t', '=' -> true;
            case 'b' -> bytes[1] == '\'';
            case 'O' -> bytes[length - 1] == ')';
            // The length spares UUIDs and hashes, whose digits and letters a processor cannot predict.
            default -> (length <= MOST_BYTES_OF_NUMBER || bytes[length - 4] < 0) && isBrokenNumber(bytes, length);
        };
    }

    /** Whether it starts and ends with digits, and a separator follows the first ones. */
    private static boolean isBrokenNumber(byte[] bytes, int length) {
        int start = bytes[0] == '-' ? 1 : 0;
        int at = start;
        while (at < length && bytes[at] >= '0' && bytes[at] <= '9') {
            at++;
        }
        byte last = bytes[length - 1];
        return at > start
                && at < length
                && last >= '0'
                && last <= '9'
                && (bytes[at] < 0 || ".,' ".indexOf(bytes[at]) >= 0);
    }

    /** Whether so few real ids have this form that CSV refuses it. The others get a warning. */
    boolean isLikely() {
        return this != PERHAPS_GROUPED_DIGITS && this != PERHAPS_TEXT_MARK;
    }

    /** A title may well be a number. */
    boolean befallsNames() {
        return this == FORMULA_GUARD || this == TEXT_FORMULA || this == PYTHON_BYTES;
    }

    /** The rest of a sentence about the field. */
    String describe(Value value) {
        return "(" + Excerpts.of(value.toString()) + ") " + description;
    }

    /** Null if the export may have lost digits. */
    @Nullable
    String original(Value value) {
        String original = undo.apply(value.toString());
        return this == FRACTION && !EXACT_INTEGER.matcher(original).matches() ? null : original;
    }

    private static String withoutGrouping(String text) {
        return text.replaceFirst("[.,]0{1,2}$", "").replaceAll("[^-0-9]", "");
    }
}
