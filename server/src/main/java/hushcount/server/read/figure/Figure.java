package hushcount.server.read.figure;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import org.jspecify.annotations.Nullable;

/**
 * Some events, as they are published after the caps and as they are estimated before them.
 *
 * @param estimate null if a day that they reach into has no estimates
 */
public record Figure(Interval count, @Nullable Estimate estimate) {}
