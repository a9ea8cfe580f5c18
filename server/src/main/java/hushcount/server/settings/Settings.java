package hushcount.server.settings;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.WatchList;
import hushcount.privacy.adaptive.PossiblePlans;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operator's choices. Each day runs under the settings that were current when its plan was frozen.
 *
 * @param retentionDays how long a closed day stays readable; 0 keeps it for ever
 * @param cellSize how many nodes a cell should have, from now on; null leaves it to the cluster
 * @param watch for the days on which the catalogue names releases; stored formats 1 to 3 have the default
 * @param store from now on; null if there is none
 */
public record Settings(
        Parameters privacy,
        Lateness lateness,
        Duration earliness,
        int retentionDays,
        @Nullable Integer cellSize,
        WatchList watch,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoreSettings store) {
    public static final Settings DEFAULT = new Settings(Parameters.DEFAULT, Lateness.DAY, Duration.ofMinutes(5), 0);

    public Settings {
        watch = Objects.requireNonNullElse(watch, WatchList.DEFAULT);
        // A day's plan is frozen an hour ahead, and an early event needs its day's plan.
        if (earliness.isNegative() || earliness.compareTo(Duration.ofMinutes(30)) > 0) {
            throw new IllegalArgumentException("time.earliness must be between 0 and 30m");
        }
        if (retentionDays < 0) {
            throw new IllegalArgumentException("retention.days must be positive");
        }
        if (cellSize != null && cellSize < 3) {
            throw new IllegalArgumentException(
                    "cluster.cell_size must be at least 3, since a cell holds all copies of a shard");
        }
    }

    /** Settings without an object store. */
    public Settings(
            Parameters privacy,
            Lateness lateness,
            Duration earliness,
            int retentionDays,
            @Nullable Integer cellSize,
            WatchList watch) {
        this(privacy, lateness, earliness, retentionDays, cellSize, watch, null);
    }

    /** Settings that also leave the cells to the cluster. */
    public Settings(Parameters privacy, Lateness lateness, Duration earliness, int retentionDays) {
        this(privacy, lateness, earliness, retentionDays, null, WatchList.DEFAULT);
    }

    /** The same, under no newer rules than these. Throws {@link IllegalArgumentException} if those cannot keep them. */
    public Settings atMost(RuleVersions rules) {
        RuleVersions own = privacy.versions();
        return own.capRule() <= rules.capRule() && own.estimator() <= rules.estimator()
                ? this
                : new Settings(privacy.withVersions(rules), lateness, earliness, retentionDays, cellSize, watch, store);
    }

    public PossiblePlans possiblePlans() {
        return new PossiblePlans(privacy, watch);
    }

    public Settings withLateness(Lateness other) {
        return new Settings(privacy, other, earliness, retentionDays, cellSize, watch, store);
    }

    public Settings withCellSize(int nodes) {
        return new Settings(privacy, lateness, earliness, retentionDays, nodes, watch, store);
    }

    public Settings withStore(@Nullable StoreSettings other) {
        return new Settings(privacy, lateness, earliness, retentionDays, cellSize, watch, other);
    }

    public Settings withPrivacy(Parameters other) {
        return new Settings(other, lateness, earliness, retentionDays, cellSize, watch, store);
    }

    public Settings withEpsilonOfAtMost(double most) {
        return privacy.epsilon() > most ? withPrivacy(privacy.withEpsilon(most)) : this;
    }

    /** Refuses a budget that protects nobody, unless the cluster runs on a test clock. */
    public void checkFor(boolean testCluster) {
        if (!testCluster && privacy.epsilon() > Parameters.MAX_PRODUCTION_EPSILON) {
            throw new IllegalArgumentException("privacy.epsilon above 20 needs a test cluster (--test-clock)");
        }
    }
}
