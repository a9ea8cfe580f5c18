package hushcount.server.admin;

import hushcount.server.view.View;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Dates an order by the controller's state when it was first given. Every copy of the order carries the same ticket, so the
 * controller can tell a repeated or delayed one from a new one. No clock is involved.
 *
 * @param minute the next release
 * @param nonce tells apart equal orders that are given at one version
 */
public record Ticket(long version, int minute, long nonce) {
    public static final String PATH = "/v1/ticket";
    public static final String HEADER = "Hushcount-Ticket";

    /** The HTTP status of an order that its ticket no longer admits. A sender that still means it draws another. */
    public static final int STALE = 412;

    private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(\\d{1,9})-(\\p{XDigit}{1,16})");

    public static Ticket at(View view, long nonce) {
        return new Ticket(view.version(), view.progress().nextMinute(), nonce);
    }

    /** Throws {@link Refusal}. */
    public static Ticket parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new Refusal(400, HEADER + " must be what GET " + PATH + " gave.");
        }
        return new Ticket(
                Long.parseLong(parts.group(1)),
                Integer.parseInt(parts.group(2)),
                Long.parseUnsignedLong(parts.group(3), 16));
    }

    /** For an upload with this checksum, so that another one which is sent with the same ticket does not pass for its repeat. */
    public Ticket forContent(long checksum) {
        return new Ticket(version, minute, nonce ^ checksum);
    }

    @Override
    public String toString() {
        return version + "-" + minute + "-" + Long.toHexString(nonce);
    }
}
