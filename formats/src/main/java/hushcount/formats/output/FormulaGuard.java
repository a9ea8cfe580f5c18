package hushcount.formats.output;

import java.util.regex.Pattern;

/** The apostrophe that keeps a spreadsheet from running a CSV cell as a formula. */
public final class FormulaGuard {
    // Apostrophes in front count too, so that taking one off gives the text back. A negative integer is no formula.
    private static final Pattern FORMULA = Pattern.compile("'*+(?!-[0-9]+\\z)([\t\r\n]|\\s*+[-=+@＝＋－＠])");

    private FormulaGuard() {}

    static String guarded(String text) {
        return needsGuard(text) ? "'" + text : text;
    }

    /** Whether the cell is some text with this guard's apostrophe in front. */
    public static boolean isGuarded(String cell) {
        return cell.startsWith("'") && needsGuard(cell.substring(1));
    }

    private static boolean needsGuard(String text) {
        boolean plainStart = text.isEmpty() || Character.isLetterOrDigit(text.charAt(0));
        return !plainStart && FORMULA.matcher(text).lookingAt();
    }
}
