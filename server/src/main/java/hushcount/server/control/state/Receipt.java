package hushcount.server.control.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the controller remembers of an order that it has carried out or refused.
 *
 * @param version of the state that the order led to
 * @param order a hash of the order with its ticket
 * @param subject a hash of what it was about
 * @param outcome the answer, as JSON
 */
public record Receipt(long version, String order, String subject, String outcome) {
    private static final String EVERY_SUBJECT = "*";
    private static final int MOST_CHARACTERS = 1 << 18;

    /** Whether it makes void an order about that subject which was given at that version. */
    public boolean overtakes(String otherSubject, long givenAt) {
        return version > givenAt && (subject.equals(otherSubject) || subject.equals(EVERY_SUBJECT));
    }

    /** The oldest give way to one receipt that overtakes all that they did, so forgetting lets no old order in. */
    static List<Receipt> append(List<Receipt> receipts, Receipt newest) {
        int first = receipts.size();
        for (int characters = 0; first > 0 && characters < MOST_CHARACTERS; ) {
            Receipt kept = receipts.get(--first);
            characters += kept.order.length() + kept.subject.length() + kept.outcome.length();
        }
        Stream<Receipt> forgotten = first == 0
                ? Stream.empty()
                : Stream.of(new Receipt(receipts.get(first - 1).version, "", EVERY_SUBJECT, ""));
        return Stream.of(forgotten, receipts.stream().skip(first), Stream.of(newest))
                .flatMap(part -> part)
                .toList();
    }
}
