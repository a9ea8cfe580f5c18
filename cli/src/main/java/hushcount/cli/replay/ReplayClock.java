package hushcount.cli.replay;

import hushcount.cli.api.Deadline;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.send.Row;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.adaptive.RiseChooser;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Moves a throw-away node's clock as seldom as it can, since each move seals minutes, and each seal costs an audit and a release.
 *
 * <p>An event that arrives early counts in its own minute, as if it came on time, so many minutes can be sent at one reading. Only
 * two things that bear on a verdict follow the clock: when yesterday's ids are forgotten, and when caps rise. No event is sent across
 * either. So the verdicts are those of a clock that stops at every minute, although other listeners' events decide where this one stops.
 * It stops for the plan of every day, with events or without, since a plan shows whether the day before it was skipped.
 */
final class ReplayClock {
    static final Duration EARLINESS = Duration.ofMinutes(30);

    /** A ledger holds 16 MiB of rows for later minutes, and gives no verdicts beyond that. */
    private static final long MOST_EVENTS_AHEAD = 30_000;

    private static final Duration FOR_VERDICTS_AHEAD = Duration.ofSeconds(1);

    /** From this minute of a day on, the controller makes the next day's plan. */
    private static final int PLANNING_MINUTE = Minutes.PER_DAY - 60;

    private static final Duration FOR_PLAN = Duration.ofMinutes(30);

    private final LocalCluster cluster;
    private final long latenessMillis;
    private final double fewestListenersForRise;
    private int minute;
    private long eventsAhead;

    /** Of the clock's day, until they are enough for a rise. */
    private final Set<String> listeners = new HashSet<>();

    private boolean dayIsChecked;

    /** Whether the caps of the clock's day could rise at any release from now on. */
    private boolean awaitsRises;

    private int lastPlannedDay;

    ReplayClock(LocalCluster cluster, Settings settings, int firstMinute) {
        this.cluster = cluster;
        minute = firstMinute;
        lastPlannedDay = Minutes.day(firstMinute);
        latenessMillis = settings.lateness().limit().toMillis();
        fewestListenersForRise = settings.privacy().caps().selfSet()
                ? RiseChooser.fewestListeners(Calibration.of(settings.privacy()))
                : 0;
    }

    /** Before the events of a minute are sent. */
    void makeWayFor(int eventsMinute, long events) {
        eventsAhead += events;
        if (awaitsRises
                || eventsAhead > MOST_EVENTS_AHEAD
                || eventsMinute - minute >= EARLINESS.toMinutes()
                || Minutes.day(eventsMinute) > Minutes.day(minute)
                || firstKeptDayAt(eventsMinute) > firstKeptDayAt(minute)) {
            moveTo(eventsMinute);
        }
    }

    private int firstKeptDayAt(int reading) {
        return Minutes.day(Minutes.of(Minutes.startMillis(reading) - latenessMillis));
    }

    void noteListenerOf(Row row) {
        if (listeners.size() < fewestListenersForRise) {
            listeners.add(row.value(Row.USER));
        }
    }

    /** If they take long, the ledger may lack room for later minutes. All earlier minutes are judged, so the clock can go to this one. */
    void awaitVerdicts(int eventsMinute, CompletableFuture<?> verdicts) {
        boolean inTime = eventsMinute == minute
                || verdicts.thenApply(_ -> true)
                        .completeOnTimeout(false, FOR_VERDICTS_AHEAD.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
        if (!inTime) {
            moveTo(eventsMinute);
        }
        verdicts.join();
        if (!dayIsChecked && listeners.size() >= fewestListenersForRise) {
            dayIsChecked = true;
            awaitsRises = cluster.api(Role.ANALYST)
                    .read(privacyOf(Minutes.day(minute)))
                    .require()
                    .required("caps_may_rise")
                    .asBoolean();
        }
    }

    void moveTo(int target) {
        eventsAhead = 0;
        while (target > Minutes.firstOf(lastPlannedDay) + PLANNING_MINUTE) {
            advanceTo(Minutes.firstOf(lastPlannedDay) + PLANNING_MINUTE);
            awaitPlanOf(++lastPlannedDay);
        }
        advanceTo(target);
    }

    private void advanceTo(int target) {
        int day = Minutes.day(minute);
        stepWhileCapsMayRise(Math.min(target, Minutes.lastOf(day)));
        if (Minutes.day(target) > day) {
            listeners.clear();
            dayIsChecked = false;
            awaitsRises = false;
        }
        set(target);
    }

    /** Near midnight the controller would give up on learning from this day within seconds, so the machine's speed would decide the plan. */
    private void awaitPlanOf(int day) {
        Deadline.after(FOR_PLAN)
                .await(() -> cluster.api(Role.ANALYST).read(privacyOf(day)).status() == 200);
    }

    /**
     * A minute must not open before the release that could raise its caps, or the speed of the replay would decide when they
     * rise. The controller reads that release before it moves the clock.
     */
    private void stepWhileCapsMayRise(int target) {
        while (awaitsRises && minute < target) {
            if (Minutes.ofDay(minute + 1) >= RiseChooser.MINUTES_AFTER_RELEASE) {
                cluster.awaitPublished(start(minute + 1 - RiseChooser.MINUTES_AFTER_RELEASE));
            }
            set(minute + 1);
        }
    }

    private void set(int reading) {
        if (reading > minute) {
            minute = reading;
            confirm();
        }
    }

    /** Returns once the ledger can judge at the present reading. */
    void confirm() {
        cluster.setClock(start(minute));
    }

    private static String privacyOf(int day) {
        return "/v1/privacy?day=" + Minutes.formatDay(day);
    }

    private static Instant start(int minute) {
        return Instant.ofEpochMilli(Minutes.startMillis(minute));
    }
}
