package hushcount.cli.send;

import hushcount.cli.api.Table;
import java.util.HashMap;
import java.util.Map;

/** Shows the first few refused events of each status on standard error. */
public final class RefusalSamples implements Refusals {
    private static final int SHOWN_PER_STATUS = 10;

    private final Map<String, Long> seen = new HashMap<>();
    private final String advice;

    /** The advice, with a space in front, follows the notice that no more are shown. */
    public RefusalSamples(String advice) {
        this.advice = advice;
    }

    @Override
    public boolean needsRecords() {
        return false;
    }

    @Override
    public void add(Refused refused) {
        long count = seen.merge(refused.status(), 1L, Long::sum);
        if (count <= SHOWN_PER_STATUS) {
            Progress.note(Table.printable(
                    "%s:%d: %s: %s".formatted(refused.source(), refused.line(), refused.status(), refused.reason())));
        } else if (count == SHOWN_PER_STATUS + 1) {
            Progress.note("Further " + refused.status() + " events are not shown." + advice);
        }
    }

    @Override
    public void flush() {
        System.err.flush();
    }

    @Override
    public void close() {
        flush();
    }
}
