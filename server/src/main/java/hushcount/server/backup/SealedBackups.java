package hushcount.server.backup;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.ControllerBackup;
import hushcount.server.control.orders.Protocol;
import hushcount.server.counter.CounterService;
import hushcount.server.counter.copy.Backups;
import hushcount.server.counter.file.DamageException;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Token;
import hushcount.server.peer.Peers;
import hushcount.server.settings.StoreSettings;
import hushcount.server.store.AuthenticatedStream;
import hushcount.server.store.BackupCipher;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.PublicKey;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A backup holds exact counts and the day's secret, and is kept for longer than a node stays in the cluster. So each file
 * is sealed for the cluster's authority, whose private key no node holds.
 */
public final class SealedBackups implements DayBackups {
    private static final Pattern FILE = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)\\.(plan|\\d{1,6})");
    private static final DateTimeFormatter ORIGIN =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmm", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int PLAN = -1;
    private static final int MOST_JSON_BYTES = 8 << 20;

    private record Part(int day, int shard) {}

    private final Genesis genesis;
    private final ControllerLink controller;
    private final Backups archives;
    private final CatalogueBackups catalogues;
    private final BackupCipher cipher;
    private final StoreRestore store;

    public SealedBackups(
            Environment env,
            Peers peers,
            Genesis genesis,
            PublicKey authority,
            ControllerLink controller,
            CounterService counter,
            CatalogueStore catalogue) {
        catalogues = new CatalogueBackups(catalogue);
        this.genesis = genesis;
        this.controller = controller;
        archives = counter.backups();
        store = new StoreRestore(env, peers, controller, counter.remoteDays());
        byte[] secret = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(genesis.countKey().k0())
                .putLong(genesis.countKey().k1())
                .array();
        this.cipher = new BackupCipher(secret, authority);
    }

    /** What DAY.plan holds before it is sealed. */
    public InputStream planFileOf(Day closed) throws IOException {
        return new ByteArrayInputStream(Json.write(PlanFile.of(closed, catalogues.store())));
    }

    public BackupCipher cipher() {
        return cipher;
    }

    @Override
    public Contents contents() {
        View view = await(controller.freshView());
        Map<LocalDate, Integer> shardsByDay = new TreeMap<>();
        Map<LocalDate, String> releasesByDay = new TreeMap<>();
        Map<LocalDate, List<Integer>> givenUpByDay = new TreeMap<>();
        for (Day day : view.schedule().days()) {
            Publication closing = day.closing();
            if (closing != null) {
                LocalDate date = LocalDate.ofEpochDay(day.number());
                shardsByDay.put(date, day.counterShards());
                // Backups keep this, so it must stay the same in later releases.
                releasesByDay.put(date, Token.hash(closing.minute() + " " + closing.digests()));
                if (!day.givenUpShards().isEmpty()) {
                    givenUpByDay.put(date, day.givenUpShards());
                }
            }
        }
        return new Contents(
                genesis.clusterId(),
                genesis.counterShards(),
                List.copyOf(shardsByDay.keySet()),
                shardsByDay,
                releasesByDay,
                givenUpByDay,
                view.progress().halted()
                        ? null
                        : controllerFile(view.topology().origin().firstMinute()),
                catalogues.fileOf(view).orElse(null),
                Optional.ofNullable(view.schedule().store())
                        .map(StoreSettings::address)
                        .orElse(null));
    }

    @Override
    public void export(String file, OutputStream out) {
        try (InputStream plain = file.endsWith(CONTROLLER_SUFFIX)
                ? readController(file)
                : file.endsWith(CATALOGUE_SUFFIX)
                        ? catalogues.read(file, await(controller.freshView()))
                        : read(parse(file), await(controller.freshView()))) {
            cipher.seal(file, plain, out);
        } catch (IOException e) {
            throw new Refusal(503, file + " cannot be read just now: " + e.getMessage() + ".");
        }
    }

    @Override
    public Object restore(Upload upload, InputStream in) throws IOException {
        String file = upload.file();
        try {
            if (file.endsWith(CONTROLLER_SUFFIX)) {
                JsonNode answer = await(controller.restore(new Protocol.ControllerRestoration(
                        upload.caller(), upload.keepOwnToken(), openJson(upload, in, ControllerBackup.class))));
                // This node must refuse a revoked token from its answer on.
                await(controller.freshView());
                return answer;
            }
            if (file.endsWith(CATALOGUE_SUFFIX)) {
                catalogues.restore(upload, out -> cipher.open(file, fileKey(upload), in, out));
                return Map.of("restored", file);
            }
            Part part = parse(file);
            if (part.shard() == PLAN && upload.shardsInStore()) {
                restoreFromStore(
                        upload.caller().name(),
                        openJson(upload, in, PlanFile.class).unpackInto(catalogues.store()));
            } else if (part.shard() == PLAN) {
                restorePlan(
                        upload.caller().name(),
                        openJson(upload, in, PlanFile.class).unpackInto(catalogues.store()),
                        this::shardsAreIn);
            } else {
                View view = await(controller.freshView());
                closedDay(part, view);
                archives.restore(view, part.day(), part.shard(), out -> cipher.open(file, fileKey(upload), in, out));
            }
            return Map.of("restored", file);
        } catch (AuthenticatedStream.BrokenSealException | DamageException e) {
            throw new Refusal(400, file + " cannot be restored: " + e.getMessage() + ".");
        } catch (IOException e) {
            throw new Refusal(503, file + " was not restored: " + e.getMessage() + ".");
        }
    }

    /** A longer archive proves the earlier end too, so the shards of such a day can go in while it is read. */
    private void restorePlan(String operator, ClosedDay backup, Predicate<Day> shardsAreIn) {
        try {
            await(controller.restore(new Protocol.Restoration(operator, backup, false)));
        } catch (Refusal refusal) {
            if (refusal.status() != SHARDS_FIRST || !shardsAreIn.test(backup.day())) {
                throw refusal;
            }
            await(controller.restore(new Protocol.Restoration(operator, backup, true)));
        }
    }

    /** An old day is not waited for, since it is read from the store in any case. */
    private void restoreFromStore(String operator, ClosedDay backup) {
        restorePlan(operator, backup, day -> store.fetch(await(controller.freshView()), day));
        View view = await(controller.freshView());
        Day day = closedDay(new Part(backup.day().number(), PLAN), view);
        if (!day.offloaded() && !store.fetch(view, day)) {
            throw new Refusal(SHARDS_FIRST, "The nodes are still taking the day from the object store.");
        }
    }

    private boolean shardsAreIn(Day day) {
        View view = await(controller.freshView());
        Publication closing = Objects.requireNonNull(day.closing());
        return IntStream.range(0, day.counterShards()).allMatch(shard -> archives.reaches(view, shard, closing));
    }

    private <T> T openJson(Upload upload, InputStream in, Class<T> type) throws IOException {
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        cipher.open(upload.file(), fileKey(upload), new ByteArrayInputStream(in.readNBytes(MOST_JSON_BYTES)), plain);
        return Json.read(plain.toByteArray(), type);
    }

    private static byte @Nullable [] fileKey(Upload upload) {
        String hex = upload.fileKey();
        if (hex != null && !hex.matches("\\p{XDigit}{64}")) {
            throw new Refusal(400, KEY_HEADER + " must be 64 hex digits.");
        }
        return hex == null ? null : HexFormat.of().parseHex(hex);
    }

    private InputStream readController(String file) {
        ControllerBackup backup = await(controller.backUp());
        String name = controllerFile(backup.originMinute());
        if (!name.equals(file)) {
            throw new Refusal(404, "The controller's file is " + name + ".");
        }
        return new ByteArrayInputStream(Json.write(backup));
    }

    private static String controllerFile(int originMinute) {
        return ORIGIN.format(Instant.ofEpochMilli(Minutes.startMillis(originMinute))) + CONTROLLER_SUFFIX;
    }

    private InputStream read(Part part, View view) throws IOException {
        Day day = closedDay(part, view);
        if (part.shard() == PLAN) {
            return planFileOf(day);
        }
        return archives.export(view, part.day(), part.shard());
    }

    private static Day closedDay(Part part, View view) {
        String name = Minutes.formatDay(part.day());
        Day day = view.schedule()
                .day(part.day())
                .filter(known -> known.state().isArchived())
                .orElseThrow(() -> new Refusal(404, name + " is not a closed day of this cluster."));
        if (part.shard() >= day.counterShards()) {
            throw new Refusal(404, name + " has the counter shards 0 to " + (day.counterShards() - 1) + ".");
        }
        return day;
    }

    private static Part parse(String file) {
        Matcher name = FILE.matcher(file);
        try {
            if (name.matches()) {
                int shard = name.group(2).equals("plan") ? PLAN : Integer.parseInt(name.group(2));
                return new Part(Math.toIntExact(LocalDate.parse(name.group(1)).toEpochDay()), shard);
            }
        } catch (DateTimeParseException e) {
            // Reported below.
        }
        throw new Refusal(404, "A backup's files are DAY.plan, and DAY.SHARD for each counter shard.");
    }

    private static <T> T await(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Refusal refusal
                    ? refusal
                    : new Refusal(503, "The controller did not answer.");
        }
    }
}
