package hushcount.client;

import java.util.List;
import java.util.Map;

/** Events that their caller could not read by the fields of their buffer. Other fields might have done. */
final class UnreadEvents implements FieldCheck.Held {
    private final Submission owner;
    private final List<String> fields;
    private final Map<Integer, String> reasons;
    private boolean settled;

    UnreadEvents(Submission owner, EventBuffer.Contents contents) {
        this.owner = owner;
        fields = contents.fields();
        reasons = contents.unread();
    }

    @Override
    public void release(List<String> needed) {
        if (isWanted() && needed.containsAll(fields)) {
            reasons.forEach(owner.verdicts::setInvalid);
        }
        giveUp();
    }

    @Override
    public void giveUp() {
        if (isWanted()) {
            settled = true;
            owner.settle(reasons.size(), 0);
        }
    }

    @Override
    public boolean isWanted() {
        return !reasons.isEmpty() && !settled && !owner.isDone();
    }
}
