package hushcount.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.admin.WayOut.Name;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.server.admin.Status;
import hushcount.server.admin.Trouble;
import hushcount.server.admin.Trouble.Kind;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.settings.StoreAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "recover",
        header = "Find out why the cluster has stopped, and lead it out.",
        description =
                "It says what happened, and what each way out would cost. It gives an order only once you type its name, and then looks again.",
        sortOptions = false)
final class RecoverCommand implements Callable<Integer> {
    /** Longer than the controller takes to notice a silent node. */
    private static final Duration FOR_NEWS = Duration.ofSeconds(15);

    private static final Duration FOR_EFFECT = Duration.ofMinutes(1);

    @ParentCommand
    AdminCommand admin = new AdminCommand();

    @Option(
            names = "--backup",
            paramLabel = "PLACE",
            converter = BackupPlace.Converter.class,
            description = "What to restore from, before the object store that the settings name.")
    @Nullable
    BackupPlace backup;

    @Option(
            names = "--node",
            paramLabel = "FOLDER",
            description = "The folder of a node on this machine, for the orders that need no controller and no token.")
    @Nullable
    Path node;

    @Option(
            names = "--confirm",
            paramLabel = "NAME",
            split = ",",
            description = "Ask nothing, and give these orders whenever one is offered: ${COMPLETION-CANDIDATES}.")
    @Nullable
    List<Name> confirmed;

    @Mixin
    HistoryChoice histories = new HistoryChoice();

    @Mixin
    AuthorityKey key = new AuthorityKey();

    private final BufferedReader operator = new BufferedReader(new InputStreamReader(System.in, UTF_8));

    @Override
    public Integer call() throws IOException {
        WaysOut ways = new WaysOut(admin, key, histories, node);
        if (node != null && leadOutWithoutController(node, ways)) {
            return 0;
        }
        Api api = key.inPlaceOfUnknownToken(admin.connection).orElse(admin.connection.api(Role.OPERATOR));
        Trouble trouble = examine(api);
        // An earlier run may have ended between the abandonment and its restore.
        boolean owesRestore = backup != null && mayGive(Name.RESTORE);
        // The last is the present one. Restored settings may name another store, which may lack some of the first one's
        // days.
        SequencedMap<String, BackupPlace> stores = new LinkedHashMap<>();
        // Restoring again brings more back only after another order.
        Set<String> restored = new HashSet<>();
        boolean mayBeShutOut = false;
        while (true) {
            // Until the named backup is in, the settings may be the first ones, and their store long gone.
            if (backup == null || !restored.isEmpty()) {
                settingsStore(api).ifPresent(store -> stores.putLast(store.argument(), store));
            }
            BackupPlace unrestored = Stream.concat(Stream.ofNullable(backup), stores.reversed().values().stream())
                    .filter(place -> !restored.contains(place.argument()))
                    .findFirst()
                    .orElse(null);
            Status status = mayBeShutOut
                            && trouble.kind() == Kind.NONE
                            && BackupFolder.contentsOf(api).store() != null
                    ? new StoreTakeover(api).awaitFirstLook()
                    : api.status();
            mayBeShutOut |= status.withheld() != null && status.withheld().halted();
            List<WayOut> offered = new ArrayList<>(
                    trouble.kind() == Kind.NONE && owesRestore && unrestored != null
                            ? List.of(ways.restore(unrestored, false))
                            : ways.from(trouble, status, unrestored));
            System.out.println("\n" + account(trouble, status));
            if (backup == null
                    && stores.isEmpty()
                    && (trouble.kind() == Kind.ROLLED_BACK || trouble.kind() == Kind.COPIED)) {
                System.out.println(
                        "The settings, tokens and catalogue may be old ones. If there is a backup, name it with --backup. If not, repeat revocations and any lowering of epsilon now, and other changes as soon as the halt has ended.");
            }
            if (status.needsStoreTakeover() && (status.withheld() == null || trouble.kind() == Kind.AWAITS_STORE)) {
                // The store does answer, and releases wait only for one of these two.
                offered.removeIf(way -> way.name() == Name.SKIP_STORE_CHECK);
                boolean isLastStep = offered.isEmpty();
                offered.add(ways.intoStore());
                if (isLastStep) {
                    offered.add(ways.rehearsal());
                }
            }
            if (offered.isEmpty()) {
                return 0;
            }
            if (confirmed != null && trouble.kind() == Kind.DELAYED) {
                throw new Failure("no order is given unasked for a delay that may pass");
            }
            WayOut chosen = choose(offered);
            chosen.order().run();
            api = admin.connection.api(Role.OPERATOR);
            switch (chosen.name()) {
                case REHEARSAL -> {
                    return 0;
                }

                case TAKE_OVER_STORE -> mayBeShutOut = false;
                case RESTORE -> {
                    restored.add(Objects.requireNonNull(unrestored).argument());
                    owesRestore = true;
                    trouble = examine(api);
                }
                default -> {
                    restored.clear();
                    owesRestore = chosen.name() == Name.ABANDON_DAY || chosen.name() == Name.ABANDON_PAST_DAY;
                    trouble = awaitChange(api, trouble);
                }
            }
        }
    }

    private boolean mayGive(Name order) {
        return confirmed == null || confirmed.contains(order);
    }

    /** Returns false, having done nothing, if the controller has a leader. */
    private boolean leadOutWithoutController(Path folder, WaysOut ways) throws IOException {
        DeclareDead.RollCall found;
        try (DeclareDead peers = new DeclareDead(new NodeDirectory(folder))) {
            found = peers.callRoll();
        }
        if (found.controllerLeads()) {
            return false;
        }
        if (!found.rejecting().isEmpty()) {
            throw new Failure(
                    "these nodes run, but cannot be asked from this folder: %s. So no order is offered. Check that the certificates, the join secret and the release are current, and that this node is still a member."
                            .formatted(String.join(", ", found.rejecting())));
        }
        if (found.silent().isEmpty() || (found.controllerHasMajority() && !found.selfRuns())) {
            throw new Failure(
                    found.selfRuns()
                            ? "the controller has no leader, although every node answers. 'hushcount status --url NODE' says what each waits for."
                            : "start this node first");
        }
        System.out.println("The controller has no leader, and these nodes do not answer: "
                + String.join(", ", found.silent()) + ". Bringing them back loses nothing.");
        choose(List.of(
                        found.controllerHasMajority()
                                ? ways.declareDead(found.silent())
                                : ways.declareControllerLost(found.silent())))
                .order()
                .run();
        return true;
    }

    /** Beside a named backup, an empty store is passed over: it is the one that takes the place of a lost store. */
    private Optional<BackupPlace> settingsStore(Api api) {
        StoreAddress store = BackupFolder.contentsOf(api).store();
        if (store == null && backup == null && confirmed != null && confirmed.contains(Name.RESTORE)) {
            throw Failure.misuse(
                    "the cluster's settings name no object store, so give what to restore from with --backup");
        }
        if (store == null) {
            return Optional.empty();
        }
        BackupBucket bucket = new BackupBucket(store);
        try {
            return backup != null && bucket.isEmpty() ? Optional.empty() : Optional.of(bucket);
        } catch (IOException e) {
            throw new Failure(
                    "the settings name a store, which may hold more than the backup, but " + e.getMessage()
                            + ". Check its keys in your environment. If it is lost, apply the settings of 'hushcount admin config show' with another store.url, and recover again.");
        }
    }

    private WayOut choose(List<WayOut> offered) throws IOException {
        offered.forEach(way -> System.out.print("\n" + way.describe()));
        List<String> names = confirmed == null
                ? List.of(askForName())
                : confirmed.stream().map(Name::toString).toList();
        WayOut chosen = offered.stream()
                .filter(way -> names.contains(way.name().toString()))
                .findFirst()
                .orElseThrow(() -> new Failure("none of these orders was confirmed, so none is given"));
        System.out.println("\nGiving the order " + chosen.name() + ".");
        return chosen;
    }

    private String askForName() throws IOException {
        System.out.print("\nType an order's name to give it, or nothing to stop: ");
        System.out.flush();
        return Objects.requireNonNullElse(operator.readLine(), "").strip();
    }

    /** Waits first for the nodes' reports, since one that has just died or caught up still looks as it was. */
    private static Trouble examine(Api api) {
        long startNanos = System.nanoTime();
        Deadline deadline = Deadline.after(FOR_NEWS);
        while (!StatusCommand.ask(api).isNewerThan(Duration.ofNanos(System.nanoTime() - startNanos))
                && !deadline.passed()) {
            Deadline.sleep(AdminCommand.POLL_PAUSE);
        }
        return LastResorts.troubleOf(api);
    }

    private static Trouble awaitChange(Api api, Trouble before) {
        Deadline deadline = Deadline.after(FOR_EFFECT);
        Trouble now = examine(api);
        while (isUnderWay(before, now) && !deadline.passed()) {
            Deadline.sleep(AdminCommand.POLL_PAUSE);
            now = LastResorts.troubleOf(api);
        }
        if (now.equals(before)) {
            throw new Failure(
                    "the order has had no effect so far. 'hushcount status' says what the cluster waits for.");
        }
        return now;
    }

    /** A cluster that goes on first asks its store, which takes a moment. */
    static boolean isUnderWay(Trouble before, Trouble now) {
        return now.equals(before) || now.kind() == Kind.DELAYED || now.kind() == Kind.AWAITS_STORE;
    }

    private static String account(Trouble trouble, Status status) {
        Status.Withheld withheld = status.withheld();
        List<String> lines = new ArrayList<>();
        if (withheld != null) {
            lines.add("The release of " + withheld.minute() + " is withheld. " + withheld.reason());
        } else {
            lines.add(
                    trouble.kind() == Kind.NONE
                            ? "No release is withheld, and none is in doubt."
                            : "No release is withheld just now.");
        }
        if (withheld != null && trouble.kind() == Kind.DELAYED) {
            lines.add(withheld.remedy());
        }
        status.problems().forEach(problem -> lines.add("  " + problem));
        return String.join("\n", lines);
    }
}
