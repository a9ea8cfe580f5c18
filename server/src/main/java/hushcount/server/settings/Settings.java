package hushcount.server.settings;

import hushcount.privacy.Parameters;
import java.time.Duration;

/**
 * The operator's choices. Each day runs under the settings that were current when its plan was frozen.
 *
 * @param retentionDays how long a closed day stays readable; 0 keeps it for ever
 */
public record Settings(Parameters privacy, Duration lateness, Duration earliness, int retentionDays) {
    public static final Settings DEFAULT =
            new Settings(Parameters.DEFAULT, Duration.ofHours(1), Duration.ofMinutes(5), 0);

    public Settings {
        if (lateness.isNegative() || lateness.compareTo(Duration.ofDays(1)) > 0) {
            throw new IllegalArgumentException("time.lateness must be between 0 and 24h");
        }
        // A day's plan is frozen an hour ahead, and an early event needs its day's plan.
        if (earliness.isNegative() || earliness.compareTo(Duration.ofMinutes(30)) > 0) {
            throw new IllegalArgumentException("time.earliness must be between 0 and 30m");
        }
        if (retentionDays < 0) {
            throw new IllegalArgumentException("retention.days must be positive");
        }
    }

    /** Refuses a budget that protects nobody, unless the cluster runs on a test clock. */
    public void checkFor(boolean testCluster) {
        if (!testCluster && privacy.epsilon() > Parameters.MAX_PRODUCTION_EPSILON) {
            throw new IllegalArgumentException("privacy.epsilon above 20 needs a test cluster (--test-clock)");
        }
    }
}
