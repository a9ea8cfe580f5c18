package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.Protocol;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;

/** The leader's care of closed days in the store: it uploads and checks them, offloads the old ones, and deletes the expired. For one thread. */
final class ClosedDays {
    private final DayUpload uploads;
    private final ControllerLink controller;
    /** The days whose pieces are looked for in every round, until all are there. */
    private final Set<Integer> doubted = new TreeSet<>();

    private int lastDoubtedDay;
    private int minuteOfLastDoubt;

    ClosedDays(DayUpload uploads, ControllerLink controller) {
        this.uploads = uploads;
        this.controller = controller;
    }

    /** One day's failure keeps no other from its turn. A halted cluster may have forgotten much, so it writes and deletes nothing. */
    void bringUpToDate(Round round) throws IOException {
        View view = round.view();
        NavigableSet<Checkpoint> listed = Checkpoint.listIn(round.bucket());
        doubtNextDay(view);
        List<Day> lacking = new ArrayList<>();
        Set<Integer> offloaded = new TreeSet<>();
        for (Day day : retainedDays(view)) {
            StoredDay stored = new StoredDay(round.bucket(), day);
            Checkpoint last = stored.checkpointAt(Objects.requireNonNull(day.closing()));
            boolean mayLeave = mayLeaveTheNodes(day, round);
            boolean needsCheck = doubted.contains(day.number()) || (mayLeave && !day.offloaded());
            if (!listed.contains(last) || (needsCheck && !stored.isWhole(last))) {
                lacking.add(day);
                continue;
            }
            doubted.remove(day.number());
            if (mayLeave) {
                offloaded.add(day.number());
            }
        }
        if (retainedDays(view).stream().anyMatch(day -> day.offloaded() != offloaded.contains(day.number()))) {
            controller
                    .offload(new Protocol.Offload(view.schedule().version(), offloaded))
                    .join();
        }
        if (!view.progress().halted()) {
            tidy(round, listed);
            upload(round, lacking);
        }
    }

    /** A person or a bucket's lifecycle rule may delete objects at any time, so the days are checked in turn, one a minute. */
    private void doubtNextDay(View view) {
        List<Integer> days = retainedDays(view).stream().map(Day::number).toList();
        if (!days.isEmpty() && minuteOfLastDoubt != view.progress().nextMinute()) {
            minuteOfLastDoubt = view.progress().nextMinute();
            lastDoubtedDay = days.stream()
                    .filter(day -> day < lastDoubtedDay)
                    .findFirst()
                    .orElse(days.getFirst());
            doubted.add(lastDoubtedDay);
        }
    }

    /** The newest first. */
    private static List<Day> retainedDays(View view) {
        return view.schedule().days().reversed().stream()
                .filter(day -> day.state().isArchived()
                        && day.number() >= view.schedule().firstRetainedDay())
                .toList();
    }

    /** A day with a shard that was given up stays, since a node may yet turn up with the only copy. */
    private static boolean mayLeaveTheNodes(Day day, Round round) {
        Integer localDays = round.settings().localDays();
        int today = Minutes.day(round.view().progress().nextMinute());
        return localDays != null
                && day.number() < today - localDays
                && !round.view().mayBeCounted(day.number())
                && day.givenUpShards().isEmpty();
    }

    private void upload(Round round, List<Day> days) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Day day : days) {
            try {
                uploads.store(round, day, Objects.requireNonNull(day.closing()));
            } catch (CompletionException e) {
                failures.add(
                        Minutes.formatDay(day.number()) + " is not uploaded yet (" + RpcException.describe(e) + ")");
            }
        }
        if (!failures.isEmpty()) {
            throw new IOException(failures.getFirst());
        }
        if (!days.isEmpty()) {
            tidy(round, Checkpoint.listIn(round.bucket()));
        }
    }

    /** A checkpoint goes after the files that only it names, so that an interrupted deletion is taken up again. */
    private static void tidy(Round round, NavigableSet<Checkpoint> listed) throws IOException {
        Map<String, Checkpoint> newest = new HashMap<>();
        listed.forEach(checkpoint -> newest.put(checkpoint.dayName(), checkpoint));
        for (Checkpoint checkpoint : listed) {
            Checkpoint last = Objects.requireNonNull(newest.get(checkpoint.dayName()));
            String folder = StoredDay.folderOf(checkpoint.dayName());
            if (checkpoint.day() < round.view().schedule().firstStoredDay()) {
                round.bucket().deleteAll(folder);
                checkpoint.deleteFrom(round.bucket());
            } else if (last.closed() && !checkpoint.closed()) {
                round.bucket().deleteAll(folder + StoredFile.LOGS);
                checkpoint.deleteFrom(round.bucket());
            }
        }
    }
}
