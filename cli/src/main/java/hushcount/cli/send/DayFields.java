package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.ingest.PlannedFields;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The key fields of each day, as the cluster has planned them. For any thread. */
final class DayFields {
    private static final Duration ASKING_GAP = Duration.ofSeconds(1);

    private final Supplier<PlannedFields> cluster;
    private final @Nullable Duration patience;
    private volatile PlannedFields known = new PlannedFields(List.of(), 0);
    private Deadline nextQuestion = Deadline.after(Duration.ZERO);

    /** With no patience, it waits out any outage. */
    DayFields(Supplier<PlannedFields> cluster, @Nullable Duration patience) {
        this.cluster = cluster;
        this.patience = patience;
    }

    static PlannedFields ask(Api api) {
        return Json.MAPPER.treeToValue(api.read(PlannedFields.HTTP_PATH).require(), PlannedFields.class);
    }

    /** Empty for a day that is neither planned nor due. */
    Optional<List<String>> of(int day) {
        if (!known.reaches(day)) {
            learnOf(day);
        }
        PlannedFields plans = known;
        return plans.reaches(day) ? Optional.of(plans.nearest(day)) : Optional.empty();
    }

    private synchronized void learnOf(int day) {
        Deadline giveUp = patience == null ? null : Deadline.after(patience);
        while (!known.reaches(day) && (nextQuestion.passed() || known.lacksToday())) {
            try {
                known = cluster.get();
                nextQuestion = Deadline.after(ASKING_GAP);
                if (!known.reaches(day) && known.lacksToday()) {
                    waitOrFail("the cluster has not planned today yet", giveUp);
                }
            } catch (Failure e) {
                if (!e.mayPass()) {
                    throw e;
                }
                waitOrFail(Failure.describe(e), giveUp);
            }
        }
    }

    private static void waitOrFail(String cause, @Nullable Deadline giveUp) {
        if (giveUp != null && giveUp.passed()) {
            throw new Failure("--ids-from-content needs the day's fields: " + cause);
        }
        Progress.note("Waiting for the day's fields: " + cause);
        Deadline.sleep(ASKING_GAP);
    }
}
