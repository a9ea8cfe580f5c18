package hushcount.cli.read.postgres;

/**
 * Users' text as PostgreSQL holds it. Its text cannot have U+0000, so that is written as the noncharacter U+FFFF and a zero. U+FFFF
 * itself is doubled, so that two keys never become one.
 */
final class Text {
    private static final char ESCAPE = 0xFFFF;

    private Text() {}

    static String stored(String text) {
        return text.indexOf(0) < 0 && text.indexOf(ESCAPE) < 0
                ? text
                : text.replace("" + ESCAPE, "" + ESCAPE + ESCAPE).replace("\0", ESCAPE + "0");
    }

    static String original(String stored) {
        StringBuilder text = new StringBuilder(stored.length());
        boolean escaped = false;
        for (int at = 0; at < stored.length(); at++) {
            char next = stored.charAt(at);
            if (escaped || next != ESCAPE) {
                text.append(escaped && next == '0' ? '\0' : next);
            }
            escaped = !escaped && next == ESCAPE;
        }
        return text.toString();
    }

    static String identifier(String name) {
        return '"' + stored(name).replace("\"", "\"\"") + '"';
    }
}
