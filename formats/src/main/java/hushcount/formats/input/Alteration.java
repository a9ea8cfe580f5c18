package hushcount.formats.input;

import hushcount.formats.input.ParsedEvent.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which an export changes an id, so that it would count under another key. Each form could also be a real id, such as
 * the title {@code 2.0}, so none is undone unless the user asks.
 */
enum Alteration {
    /** By pandas, once a column of integers has a gap. Spark and Java write the larger ones with an exponent. */
    FRACTION(
            "-?[0-9]+[.,]0+|-?[1-9]\\.[0-9]+[eE]([7-9]|1[0-9])",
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
    /** DuckDB's decimals have three places, and many locales put a dot between the thousands. So it cannot be undone. */
    FRACTION_OR_THOUSANDS(
            "-?[1-9][0-9]{0,2}\\.000",
            "may be a number with a fraction, or one with a dot between its thousands",
            UnaryOperator.identity()),
    /** A key may well be {@code 12.345}, but hardly a listener or an event. */
    ONE_SEPARATOR(
            "-?[1-9][0-9]{0,2}[. ][0-9]{3}",
            "may be a number with a separator between its thousands", Alteration::withoutGrouping),
    /** Or an IP address. */
    PERHAPS_GROUPED_DIGITS(
            "-?[1-9][0-9]{0,2}(\\.[0-9]{3})+",
            "may be a number with separators between its thousands", UnaryOperator.identity()),
    /** As common among real titles, such as {@code '39}. */
    PERHAPS_TEXT_MARK("'[0-9]+", "may start with the apostrophe that marks a number as text", UnaryOperator.identity());

    /** 1,000 is a thousand, although it also has the form of a one with a fraction. */
    private static final List<Alteration> BY_PRECEDENCE = Stream.concat(
                    Stream.of(FRACTION_OR_THOUSANDS, GROUPED_DIGITS), Stream.of(values()))
            .distinct()
            .toList();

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
        return BY_PRECEDENCE.stream()
                .filter(each -> each.form.matcher(text).matches())
                .findFirst()
                .orElse(null);
    }

    static boolean hasFraction(Value value) {
        Alteration alteration = value.length > ParsedEvent.MOST_VALUE_BYTES ? null : of(value);
        return alteration == FRACTION || alteration == FRACTION_OR_THOUSANDS;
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

    /** Whether so few real ids have this form that CSV refuses it. The others are never changed, and get a warning. */
    boolean isLikely(boolean namesListenerOrEvent) {
        return (this != ONE_SEPARATOR || namesListenerOrEvent)
                && this != PERHAPS_GROUPED_DIGITS
                && this != PERHAPS_TEXT_MARK;
    }

    /** A title may well be a number. */
    boolean befallsNames() {
        return this == FORMULA_GUARD || this == TEXT_FORMULA || this == PYTHON_BYTES;
    }

    /** The rest of a sentence about the field. */
    String describe(Value value) {
        return "(" + Excerpts.of(value.toString()) + ") " + description;
    }

    String original(Value value) {
        return undo.apply(value.toString());
    }

    /** The end of a sentence about the field, if its {@link #original} cannot be known. */
    @Nullable
    String whyNotUndone(Value value) {
        if (this == FRACTION_OR_THOUSANDS) {
            return "; export the column as whole numbers, or give " + CsvHabit.AS_WRITTEN.option() + " if it is right";
        }
        return this == FRACTION && !EXACT_INTEGER.matcher(original(value)).matches()
                ? ", and may have lost digits; export the column as text"
                : null;
    }

    private static String withoutGrouping(String text) {
        return text.replaceFirst("[.,]0{1,2}$", "").replaceAll("[^-0-9]", "");
    }
}
