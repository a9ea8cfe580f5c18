package hushcount.server.read.release;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.Refusal;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Says which minutes are published. An old view is enough to know that one is; only the controller can say that one is
 * not yet, that a day has not been imported, or which is the latest.
 */
public final class Releases {
    private static final Duration FOR_CONTROLLER = Duration.ofSeconds(5);
    // Why releases are held up is for operators only, so all causes read the same.
    private static final String UNSURE =
            "This node cannot tell what is published just now. Try again, or ask another node.";

    private record KeyFields(long scheduleVersion, Set<String> fields) {}

    private final Environment env;
    private final ClusterView views;
    private final ControllerClient controller;
    private final AtomicReference<CompletableFuture<Boolean>> nextChange =
            new AtomicReference<>(new CompletableFuture<>());

    /** Every read needs them, and there may be years of days. */
    private volatile KeyFields keyFields = new KeyFields(-1, Set.of());

    public Releases(Environment env, ClusterView views, ControllerClient controller) {
        this.env = env;
        this.views = views;
        this.controller = controller;
        views.onChange(() -> nextChange.getAndSet(new CompletableFuture<>()).complete(true));
    }

    public View view() {
        View view = views.current();
        if (view == null) {
            throw new Refusal(503, "This node has not reached the cluster yet. Try again, or ask another node.");
        }
        return view;
    }

    /** See {@link View#embargoMinute}. */
    public int embargoMinute() {
        View view = view();
        return view.embargoMinute(views.clusterTime(view, env), env.currentTimeMillis());
    }

    /** The fields of every retained day's keys. */
    public Set<String> keyFields() {
        Schedule schedule = view().schedule();
        KeyFields known = keyFields;
        if (known.scheduleVersion != schedule.version()) {
            known = new KeyFields(
                    schedule.version(),
                    schedule.days().stream()
                            .flatMap(day -> day.plan().calibration().parameters().keys().stream())
                            .flatMap(key -> key.fields().stream())
                            .collect(Collectors.toUnmodifiableSet()));
            keyFields = known;
        }
        return known.fields;
    }

    public View freshView() {
        return Waiting.await(env, controller.freshView(), FOR_CONTROLLER, UNSURE);
    }

    /** A view whose answer for this minute is true now. */
    public View viewFor(int minute) {
        return viewFor(minute, minute);
    }

    /** The same for all minutes from one to another. */
    public View viewFor(int first, int last) {
        return last < view().progress().nextMinute() ? viewOfImports(first, last) : freshView();
    }

    /** A view that has every day which has been imported so far, from the one minute to the other. */
    public View viewOfImports(int first, int last) {
        return withImports(view(), first, last);
    }

    /** The same release, in a view that has all earlier ones from that minute on. */
    public Release knowingAllFrom(int first, Release end) {
        return in(withImports(end.view(), first, end.minute()), end.minute());
    }

    private View withImports(View known, int first, int last) {
        return known.importableDays().firstWithin(first, last).isPresent() ? freshView() : known;
    }

    public Release latest() {
        return confirmed(controller.freshView());
    }

    /** Reads the newest release that this node knows while that is confirmed as the latest, and again if it was not. */
    public <T> T ofLatest(Function<Release, T> read) {
        CompletableFuture<View> fresh = controller.freshView();
        Release guess = null;
        T answer = null;
        try {
            guess = latestIn(view());
            answer = read.apply(guess);
        } catch (Refusal refusal) {
            if (guess != null && isSame(guess, confirmed(fresh))) {
                throw refusal;
            }
        }
        Release latest = confirmed(fresh);
        return answer != null && guess != null && isSame(guess, latest) ? answer : read.apply(latest);
    }

    /** An import changes the sums that end with a release. */
    private static boolean isSame(Release guess, Release latest) {
        return guess.minute() == latest.minute()
                && guess.view().schedule().version() == latest.view().schedule().version();
    }

    private Release confirmed(CompletableFuture<View> fresh) {
        View view = Waiting.await(env, fresh, FOR_CONTROLLER, UNSURE);
        requireCheckedStart();
        return latestIn(view);
    }

    /** Refuses while the store may know of releases that all disks have lost. */
    public void requireCheckedStart() {
        if (!views.hasCheckedStart()) {
            throw new Refusal(503, UNSURE);
        }
    }

    public static Release latestIn(View view) {
        Publication newest = view.progress().published();
        if (!view.latestKnown()) {
            throw new Refusal(503, UNSURE);
        }
        if (newest == null) {
            throw new Refusal(
                    Refusal.Type.NOT_PUBLISHED_YET,
                    "Nothing is published yet. The first release comes once the cluster's first minute is over.");
        }
        return in(view, newest.minute());
    }

    public Release at(int minute) {
        View view = viewFor(minute);
        if (minute >= view.progress().nextMinute() && !view.progress().halted()) {
            requireCheckedStart();
        }
        return in(view, minute);
    }

    public static Release in(View view, int minute) {
        return switch (view.standing(minute)) {
            case View.Published day -> new Release(view, day, minute);
            case Unreadable why -> throw refusal(why, "The minute " + Minutes.format(minute));
        };
    }

    /** Refuses a minute that may have been published, and be in a backup. */
    public static void requireKnown(View view, int minute) {
        if (view.standing(minute) == Unreadable.UNKNOWN) {
            throw new Refusal(503, UNSURE);
        }
    }

    public static Refusal refusal(Unreadable why, String subject) {
        return switch (why) {
            case NOT_YET -> new Refusal(Refusal.Type.NOT_PUBLISHED_YET, subject + " is not published yet.");
            case NEVER -> new Refusal(Refusal.Type.BEFORE_THE_CLUSTER, subject + " is before the cluster was created.");
            case IMPORTABLE ->
                new Refusal(
                        Refusal.Type.MAY_BE_IMPORTED,
                        subject + " is before the cluster was created, and has not been imported so far.");
            case ABANDONED ->
                new Refusal(Refusal.Type.NO_RELEASE, subject + " has no release: it was abandoned or lost.");
            case PAST_RETENTION -> new Refusal(Refusal.Type.PAST_RETENTION, subject + " is past the retention.");
            case UNKNOWN -> new Refusal(503, UNSURE);
        };
    }

    /** The view, once it is past the minute or the time is up. */
    public View awaitPast(int minute, Duration most) {
        long deadline = env.nanoTime() + most.toNanos();
        while (true) {
            CompletableFuture<Boolean> change = Objects.requireNonNull(nextChange.get());
            View view = view();
            long left = deadline - env.nanoTime();
            if (view.progress().nextMinute() > minute || left <= 0) {
                return view;
            }
            Waiting.await(
                    env, env.within(Duration.ofNanos(left), change.copy(), false), most.plus(FOR_CONTROLLER), UNSURE);
        }
    }
}
