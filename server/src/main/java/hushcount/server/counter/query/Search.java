package hushcount.server.counter.query;

import java.text.Normalizer;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * What an analyst typed into a search. Each of its words must occur in one of a row's texts, so {@code beyonce halo} finds an
 * artist and a title together. Words in double quotes must occur side by side. Both sides are folded first, so that case, accents,
 * Unicode forms and apostrophes make no difference.
 */
public final class Search {
    private static final Pattern WORD_OR_PHRASE = Pattern.compile("\"([^\"]+)\"|[^ ]+");
    /** As in "Ada - Low Tide" or "Ada: Low Tide", where it only sets the names apart. */
    private static final Pattern OUTER_PUNCTUATION = Pattern.compile("^[\\p{P} ]++|(?<![\\p{P} ])[\\p{P} ]++$");
    /** Straight, curly and modifier apostrophes, and the accents and the prime that people type for one. */
    private static final Pattern APOSTROPHES = Pattern.compile("['`´‘’‛ʹʻʼ′＇]");
    /**
     * Accents of Latin, Greek and Cyrillic letters, Hebrew's and Arabic's optional vowel marks, and invisible characters. Other
     * scripts' marks stay, since they make another syllable, as in か and が.
     */
    private static final Pattern IGNORED =
            Pattern.compile("[\\p{InCombiningDiacriticalMarks}\\p{InVariationSelectors}\\p{Cf}"
                    + "[\\p{Mn}&&[\\p{InHebrew}\\p{InArabic}]]]");

    private final String text;
    private final List<String> words;
    /** A search for a name such as "!!!" has no words, and is taken as it stands. */
    private final boolean punctuationOnly;

    public Search(String text) {
        this.text = text;
        String folded = folded(text).strip();
        List<String> found = WORD_OR_PHRASE
                .matcher(withoutApostrophes(folded))
                .results()
                .map(word -> Objects.requireNonNullElse(word.group(1), word.group()))
                .map(word -> OUTER_PUNCTUATION.matcher(word).replaceAll(""))
                .filter(word -> !word.isEmpty())
                .distinct()
                .toList();
        punctuationOnly = found.isEmpty() && !folded.isEmpty();
        words = punctuationOnly ? List.of(folded) : found;
    }

    /** As it was typed. */
    public String text() {
        return text;
    }

    /** Whether every row fits. */
    boolean isEmpty() {
        return words.isEmpty();
    }

    /** Each of them occurs in the {@link #searchable} form of some text of every row that fits. */
    public List<String> requiredWords() {
        return punctuationOnly ? List.of() : words;
    }

    public static String searchable(String text) {
        return withoutApostrophes(folded(text));
    }

    public boolean isFoundIn(List<String> texts) {
        if (isEmpty()) {
            return true;
        }
        // Folding leaves no line end, so no word can span two texts.
        StringBuilder lines = new StringBuilder();
        texts.forEach(one -> lines.append(folded(one)).append('\n'));
        String searched = punctuationOnly ? lines.toString() : withoutApostrophes(lines.toString());
        return words.stream().allMatch(searched::contains);
    }

    private static String withoutApostrophes(String folded) {
        return folded.replace("'", "");
    }

    /** Letter by letter, since a text's lower case depends on where it ends (Σ). */
    private static String folded(String text) {
        String plain = isAscii(text) ? text : withoutAccents(text);
        StringBuilder folded = new StringBuilder(plain.length());
        for (int at = 0; at < plain.length(); at = plain.offsetByCodePoints(at, 1)) {
            int letter = Character.toLowerCase(Character.toUpperCase(plain.codePointAt(at)));
            // Unicode does not take these letters apart, but people who lack them on their keyboard do.
            switch (letter) {
                case 'ß' -> folded.append("ss");
                case 'æ' -> folded.append("ae");
                case 'œ' -> folded.append("oe");
                case 'þ' -> folded.append("th");
                case 'ø' -> folded.append('o');
                case 'ł' -> folded.append('l');
                case 'ħ' -> folded.append('h');
                case 'đ', 'ð' -> folded.append('d');
                case '`' -> folded.append('\'');
                case '“', '”', '„' -> folded.append('"');
                case '‐', '‒', '–', '—', '−' -> folded.append('-');
                default -> folded.appendCodePoint(Character.isWhitespace(letter) ? ' ' : letter);
            }
        }
        return folded.toString();
    }

    private static boolean isAscii(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (text.charAt(at) > Byte.MAX_VALUE) {
                return false;
            }
        }
        return true;
    }

    private static String withoutAccents(String text) {
        String apart = Normalizer.normalize(APOSTROPHES.matcher(text).replaceAll("'"), Normalizer.Form.NFKD);
        return Normalizer.normalize(IGNORED.matcher(apart).replaceAll(""), Normalizer.Form.NFC);
    }
}
