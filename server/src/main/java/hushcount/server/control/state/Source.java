package hushcount.server.control.state;

/**
 * An input of events whose producers have sent watermarks.
 *
 * @param name the one that its producers give, or else the id of its only producer
 * @param token the name of the token of a producer that gives no name, since only one with that token can replace it; else empty
 * @param passedMillis its producers have taken in all that it held at that time. The log may be some minutes behind.
 * @param isResting it has a name, and its producers ended on purpose
 */
public record Source(String name, String token, long passedMillis, boolean isResting) {
    public boolean hasName() {
        return token.isEmpty();
    }

    /** Tells it from all others, in words for the node's log. */
    public String spelt() {
        return hasName() ? "the source '" + name + "'" : "the producer " + name + " of the token '" + token + "'";
    }

    public Source passing(long millis) {
        return new Source(name, token, Math.max(passedMillis, millis), isResting);
    }

    public Source resting(boolean rests) {
        return new Source(name, token, passedMillis, rests);
    }
}
