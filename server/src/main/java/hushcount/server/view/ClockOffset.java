package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Optional;

/** How far a node's clock is ahead of its peers', in whole seconds; negative if it is behind. */
public record ClockOffset(long seconds) {
    public static final ClockOffset NONE = new ClockOffset(0);

    /** A peer's reading may take a second to arrive. */
    private static final long TOLERATED_SECONDS = 1;

    public static ClockOffset between(long millis, long peersMillis) {
        return new ClockOffset((millis - peersMillis) / 1000);
    }

    @JsonIgnore
    public boolean isTolerated() {
        return Math.abs(seconds) <= TOLERATED_SECONDS;
    }

    /** In words for the operator. */
    public Optional<String> warning() {
        return isTolerated()
                ? Optional.empty()
                : Optional.of("its clock is " + Math.abs(seconds) + " s " + (seconds > 0 ? "ahead of" : "behind")
                        + " its peers'; set it right");
    }
}
