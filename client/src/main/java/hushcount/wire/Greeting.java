package hushcount.wire;

import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a producer says as it connects to a binary ingest port. A rehearsal has the live nodes' addresses, keys and tokens, so a route
 * that it serves through a proxy leads to the live cluster. Such a route comes with the run that served it. The producer repeats
 * that, and the nodes of any other run hang up.
 *
 * @param run null if the route came straight from a node, or from a cluster whose nodes may not all know of runs
 */
public record Greeting(String token, @Nullable String run) {
    /** A request's header: the {@code HOST:PORT} that the caller dialled. */
    public static final String DIALLED_HEADER = "Hushcount-Dialled";

    /** The header that brings the run with a route. */
    public static final String RUN_HEADER = "Hushcount-Route-Run";

    /** A halted cluster takes no events, and cannot tell whether it is a rehearsal. So it names this run, which no node has. */
    public static final String HALTED = "halted";

    private static final String BEFORE_RUN = "\nrun ";

    private static final String BEFORE_RECEIPT = "receipt ";

    /** For a producer whose token is refused: a rollback may have lost that too, and a receipt needs no token to be believed. */
    public static String showing(byte[] receipt) {
        return BEFORE_RECEIPT + Base64.getEncoder().encodeToString(receipt);
    }

    public static Optional<byte[]> receiptIn(String text) {
        try {
            return Optional.of(text)
                    .filter(words -> words.startsWith(BEFORE_RECEIPT))
                    .map(words -> Base64.getDecoder().decode(words.substring(BEFORE_RECEIPT.length())));
        } catch (IllegalArgumentException notBase64) {
            return Optional.empty();
        }
    }

    public static Greeting parse(String text) {
        int at = text.indexOf(BEFORE_RUN);
        return at < 0
                ? new Greeting(text, null)
                : new Greeting(text.substring(0, at), text.substring(at + BEFORE_RUN.length()));
    }

    public String text() {
        return run == null ? token : token + BEFORE_RUN + run;
    }

    /** A known run outlasts a halt, so that the producer can go on afterwards even if its proxy has died. A producer
     * that was once served straight by a node needs no run, and takes none again: it would otherwise hang up at each turn of its URLs.
     */
    public Greeting afterRouteOf(@Nullable String servingRun) {
        return run == null || HALTED.equals(servingRun) ? this : new Greeting(token, servingRun);
    }

    /** It leaves the token out of logs. */
    @Override
    public String toString() {
        return "Greeting[run=" + run + "]";
    }
}
