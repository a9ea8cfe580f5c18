package hushcount.server.read.figure;

/**
 * Something that a figure lacks by an unknown amount. A sum has the gaps of all its parts. A figure with a gap is still shown, with
 * its mark, but it can be wrong either way in a ratio or a movement, so those get no interval.
 */
public enum Gap {
    HIDDEN_KEYS("leaves out keys that are not listed"),
    UNMEASURED_CAPS("has no estimate, so what the caps refused of it is not known"),
    INCIDENT("is incomplete, since events of its time were lost"),
    DELAY("is delayed, since many events count in another period than their own"),
    MISSING_MINUTES("lacks minutes that have no release");

    private final String predicate;

    Gap(String predicate) {
        this.predicate = predicate;
    }

    /** A sentence about a figure, such as the "numerator". */
    public String explainedFor(String figure) {
        return "The " + figure + " " + predicate + ".";
    }
}
