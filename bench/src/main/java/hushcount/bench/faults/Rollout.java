package hushcount.bench.faults;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.load.Nodes;
import hushcount.cli.admin.AdminCommand;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.identity.Role;
import hushcount.server.settings.Durations;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.FileFormat;
import hushcount.wire.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/**
 * An operator who follows the manual: upgrades node by node, goes back, upgrades again and finalizes. A day's plan is frozen at 23:00 and
 * begins at midnight, so each release plans a day that the other has to run, and both moments pass while the releases are mixed.
 */
final class Rollout {
    private static final LocalTime BEFORE_FREEZE = LocalTime.of(22, 59);
    private static final LocalTime BEFORE_MIDNIGHT = LocalTime.of(23, 59);
    private static final FileFormat ROSTER = new FileFormat("HCRO", 1);

    /** What can be seen from outside of the three things in which the releases differ. */
    private record Signs(boolean reportsProcessors, int rosterFormat, int estimator) {}

    private final LocalCluster cluster;
    private final Trial trial;
    private final Fleet fleet;
    private final List<String> present = List.of(LocalCluster.QUICK_START);
    private final List<String> next;
    private final Set<Integer> leaptOver = new HashSet<>();
    private int restarts;

    Rollout(LocalCluster cluster, Trial trial, Fleet fleet, String nextClassPath) {
        this.cluster = cluster;
        this.trial = trial;
        this.fleet = fleet;
        next = List.of(LocalCluster.QUICK_START, "-cp", nextClassPath);
    }

    int restarts() {
        return restarts;
    }

    /** A leap passes over a thousand minutes with no events, of which one an hour is read. */
    boolean isWorthReading(int minute) {
        return minute % 60 == 0 || !leaptOver.contains(minute);
    }

    /** Throws {@link Failure} at the first step that goes wrong. */
    void run() throws IOException {
        require(fleet.awaitSettled(), "the cluster settles");
        Signs before = signs();

        upgradeWithFinalizingRefused();
        // Only the next release runs, so it makes this plan. The present one then has to begin the day.
        pass(BEFORE_FREEZE);
        require(signs().equals(before), "the next release writes and plans as this one does, before it is finalized");

        trial.say("going back");
        for (int node = 0; node < size(); node++) {
            restart(node, present, node == 1 ? BEFORE_MIDNIGHT : null);
        }
        requireVersion(Program.VERSION);

        trial.say("upgrading again");
        for (int node = 0; node < size(); node++) {
            restart(node, next, null);
        }
        require(signs().equals(before), "nothing has changed before the upgrade is finalized");
        require(admin("upgrade", "finalize"), "the upgrade is finalized");
        pass(BEFORE_FREEZE);
        pass(BEFORE_MIDNIGHT);
        Signs after = signs();
        require(
                after.equals(new Signs(true, before.rosterFormat() + 1, before.estimator() + 1)),
                "the message, the file and the day's rule have changed, from " + before + " to " + after);
        requireNoWayBack();
    }

    private void upgradeWithFinalizingRefused() {
        trial.say("upgrading");
        restart(0, next, null);
        Answer early = ask("/v1/admin/finalize-upgrade", "{}");
        require(early.status() == 409, "finalizing is refused while the releases are mixed");
        for (int node = 1; node < size(); node++) {
            restart(node, next, node == 1 ? BEFORE_FREEZE : node == 2 ? BEFORE_MIDNIGHT : null);
        }
        requireVersion(NextRelease.VERSION);
    }

    private void requireNoWayBack() {
        LocalNode node = stop(0, null);
        LocalNode old = new LocalNode(node.directory(), size(), present);
        old.start();
        trial.expect("the old release exits", () -> !old.isAlive());
        old.stop();
        require(
                old.logTail().contains("has stored format " + NextRelease.LEVEL),
                "the old release refuses a finalized folder");
        start(0, next);
    }

    /** @param passing a time of day whose minute is to end while the node is away */
    private void restart(int index, List<String> release, @Nullable LocalTime passing) {
        stop(index, passing);
        start(index, release);
    }

    private LocalNode stop(int index, @Nullable LocalTime passing) {
        LocalNode node = fleet.members().get(index);
        if (passing != null) {
            leapTo(passing);
        }
        require(admin("maintenance", "begin", node.id(), "--for=24h"), node.id() + " can be stopped");
        trial.say("stopping " + node.id());
        node.stop();
        restarts++;
        if (passing != null) {
            endHeldMinute();
        }
        return node;
    }

    private void start(int index, List<String> release) {
        LocalNode node = fleet.restartWith(index, release);
        trial.say("started " + node.id());
        require(fleet.awaitSettled(), node.id() + " is back");
        require(admin("maintenance", "end", node.id()), "the maintenance of " + node.id() + " ends");
    }

    private void pass(LocalTime minute) {
        leapTo(minute);
        endHeldMinute();
    }

    /** Holds the clock in the next minute of that time of day. */
    private void leapTo(LocalTime time) {
        trial.time.setHeld(true);
        int open = trial.time.openMinute();
        int minute = open + Math.floorMod(time.toSecondOfDay() / 60 - open, History.DAY_MINUTES);
        // Events that came early count in the next few minutes.
        IntStream.range(open + 10, minute - 1).forEach(leaptOver::add);
        trial.time.moveTo(History.startOf(minute).toEpochMilli());
        require(trial.expectRelease(minute - 1), "the clock reaches " + time);
    }

    private void endHeldMinute() {
        int minute = trial.time.openMinute();
        trial.time.setHeld(false);
        require(trial.expectRelease(minute + 1), "the minutes after " + History.startOf(minute) + " are published");
    }

    private Signs signs() throws IOException {
        boolean processors = releases().allMatch(release -> release.has("processors"));
        Path roster = fleet.members().getFirst().directory().roster();
        LocalDate today = LocalDate.ofInstant(Instant.ofEpochMilli(trial.time.millis()), ZoneOffset.UTC);
        return new Signs(
                processors,
                ChecksummedInput.formatOf(roster, ROSTER).version(),
                ask("/v1/privacy?day=" + today, null)
                        .json()
                        .required("estimator_version")
                        .asInt());
    }

    private void requireVersion(String version) {
        require(
                releases()
                        .allMatch(
                                release -> release.path("version").asString("").equals(version)),
                "every node runs " + version);
    }

    private Stream<JsonNode> releases() {
        return ask("/v1/admin/show-upgrade", "{}").json().required("nodes").valueStream();
    }

    private Answer ask(String path, @Nullable String body) {
        Answer[] answer = {Answer.NONE};
        Role role = body == null ? Role.ANALYST : Role.OPERATOR;
        require(
                trial.expect(path + " is answered", () -> {
                    answer[0] = trial.nodes.ask(trial.nodes.any(), role, path, body, Nodes.READ_PATIENCE);
                    return !answer[0].meansTryAgain();
                }),
                path + " is answered");
        return answer[0];
    }

    private boolean admin(String... arguments) {
        return new CommandLine(AdminCommand.class)
                        .registerConverter(
                                Duration.class, text -> Durations.parse(text).orElseThrow())
                        .execute(Stream.concat(Stream.of("--dir=" + cluster.directory()), Stream.of(arguments))
                                .toArray(String[]::new))
                == 0;
    }

    private int size() {
        return fleet.members().size();
    }

    private static void require(boolean holds, String what) {
        if (!holds) {
            throw new Failure("it is not so that " + what);
        }
    }
}
