package hushcount.server.backup;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.orders.ControllerBackup;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.plan.CeilingGuard;
import hushcount.server.counter.CounterService;
import hushcount.server.counter.copy.Backups;
import hushcount.server.counter.file.DamageException;
import hushcount.server.identity.Ceiling;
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
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A backup holds exact counts and the day's secret, and is kept for longer than a node stays in the cluster. So each file
 * is sealed for the cluster's authority, whose private key no node holds.
 */
public final class SealedBackups implements DayBackups {
    private static final Pattern FILE = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)\\.(plan|\\d{1,6})");
    private static final DateTimeFormatter ORIGIN =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmm", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final String BOOKMARKS = "bookmarks";
    private static final int PLAN = -1;
    private static final int MOST_JSON_BYTES = 32 << 20;

    private record Part(int day, int shard) {}

    private final Genesis genesis;
    private final ControllerLink controller;
    private final Backups archives;
    private final CatalogueBackups catalogues;
    private final BackupCipher cipher;
    private final StoreRestore store;
    private final DayRestore days;
    private final DayImport imports;
    private final BackedUpBookmarks bookmarks;

    public SealedBackups(
            Environment env,
            Peers peers,
            Genesis genesis,
            PublicKey authority,
            ControllerLink controller,
            CounterService counter,
            CatalogueStore catalogue,
            BackedUpBookmarks bookmarks,
            DayImport.Marks importMarks) {
        this.bookmarks = bookmarks;
        catalogues = new CatalogueBackups(catalogue);
        this.genesis = genesis;
        this.controller = controller;
        archives = counter.backups();
        store = new StoreRestore(env, peers, controller, counter.remoteDays());
        days = new DayRestore(controller, archives, store);
        imports = days.importer(importMarks, new CeilingGuard(genesis.ceiling()));
        byte[] secret = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(genesis.countKey().k0())
                .putLong(genesis.countKey().k1())
                .array();
        this.cipher = new BackupCipher(secret, authority);
    }

    public byte[] sealedPlanOf(Day closed) throws IOException {
        return seal(Minutes.formatDay(closed.number()) + ".plan", PlanFile.of(closed, catalogues.store()));
    }

    /** A backup's file of that name, with the content as JSON. */
    public byte[] seal(String file, Object content) throws IOException {
        ByteArrayOutputStream sealed = new ByteArrayOutputStream();
        cipher.seal(file, new ByteArrayInputStream(Json.write(content)), sealed);
        return sealed.toByteArray();
    }

    @Override
    public Contents contents() {
        View view = await(controller.freshView());
        Map<LocalDate, Integer> shardsByDay = new TreeMap<>();
        Map<LocalDate, String> releasesByDay = new TreeMap<>();
        Map<LocalDate, String> wholeByDay = new TreeMap<>();
        Map<LocalDate, List<Integer>> givenUpByDay = new TreeMap<>();
        for (Day day : view.schedule().days()) {
            Publication closing = day.closing();
            if (closing != null) {
                LocalDate date = LocalDate.ofEpochDay(day.number());
                shardsByDay.put(date, day.counterShards());
                releasesByDay.put(date, fingerprintOf(closing));
                Publication cutOff = day.cutOff();
                if (cutOff != null) {
                    wholeByDay.put(date, fingerprintOf(cutOff));
                }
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
                wholeByDay,
                givenUpByDay,
                view.progress().halted()
                        ? null
                        : controllerFile(view.topology().origin().firstMinute()),
                catalogues.fileOf(view).orElse(null),
                Optional.ofNullable(view.schedule().store())
                        .map(StoreSettings::address)
                        .orElse(null));
    }

    /** Backups keep this, so it must stay the same in later releases. */
    private static String fingerprintOf(Publication end) {
        return Token.hash(end.minute() + " " + end.digests());
    }

    /** For the name of the note beside the cluster's present catalogue. */
    public EditionNote editionNote(String name) {
        return catalogues.note(name, await(controller.freshView()));
    }

    @Override
    public void export(String file, OutputStream out) throws IOException {
        if (file.endsWith(EditionNote.SUFFIX)) {
            out.write(Json.write(editionNote(file)));
            return;
        }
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
    public Object restore(Upload upload, InputStream in, Heap heap) throws IOException, InterruptedException {
        String file = upload.file();
        try {
            if (file.endsWith(CONTROLLER_SUFFIX)) {
                ObjectNode content = openJson(upload, in, ObjectNode.class);
                Optional<JsonNode> places = Optional.ofNullable(content.remove(BOOKMARKS));
                ControllerBackup backup = Json.MAPPER.treeToValue(content, ControllerBackup.class);
                requireUnderCeiling(backup);
                // First, since the rest lets connectors in.
                places.ifPresent(bookmarks::restore);
                JsonNode answer = await(controller.restore(
                        new Protocol.ControllerRestoration(upload.caller(), upload.keepOwnToken(), backup)));
                // This node must refuse a revoked token from its answer on.
                await(controller.freshView());
                return answer;
            }
            if (file.endsWith(CATALOGUE_SUFFIX)) {
                catalogues.restore(
                        upload,
                        () -> await(controller.freshView()),
                        heap,
                        out -> cipher.open(file, fileKey(upload), in, out));
                return Map.of("restored", file);
            }
            Part part = parse(file);
            Optional<String> leftOut = Optional.empty();
            if (part.shard() == PLAN) {
                ClosedDay backup = openJson(upload, in, PlanFile.class).unpackInto(catalogues.store());
                String operator = upload.caller().name();
                if (upload.importedInput() != null) {
                    imports.take(operator, backup, upload.importedInput());
                } else if (upload.shardsInStore()) {
                    leftOut = days.planInStore(operator, backup, upload.dayNamed());
                } else {
                    leftOut = days.plan(operator, backup);
                }
            } else {
                View view = await(controller.freshView());
                days.shard(
                        view,
                        archived(part, view.schedule().dayOrStaged(part.day())),
                        part.shard(),
                        out -> cipher.open(file, fileKey(upload), in, out));
            }
            return leftOut.map(reason -> Map.of(LEFT_OUT, reason)).orElse(Map.of("restored", file));
        } catch (AuthenticatedStream.BrokenSealException | DamageException e) {
            throw new Refusal(400, file + " cannot be restored: " + e.getMessage() + ".");
        } catch (IOException e) {
            throw new Refusal(503, file + " was not restored: " + e.getMessage() + ".");
        }
    }

    /** Whoever has a copy of the first folders can make a backup with any settings. */
    private void requireUnderCeiling(ControllerBackup backup) {
        Ceiling ceiling = genesis.ceiling();
        if (ceiling != null && !ceiling.allowsDay(backup.settings().privacy())) {
            throw new Refusal(
                    409, "That backup's settings are above this cluster's ceiling, so this cluster has not made it.");
        }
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
        return new ByteArrayInputStream(Json.write(withBookmarks(backup)));
    }

    /** What the controller's file holds. */
    public ObjectNode withBookmarks(ControllerBackup backup) {
        ObjectNode content = Json.MAPPER.valueToTree(backup);
        bookmarks.backUp().ifPresent(places -> content.set(BOOKMARKS, places));
        return content;
    }

    private static String controllerFile(int originMinute) {
        return ORIGIN.format(Instant.ofEpochMilli(Minutes.startMillis(originMinute))) + CONTROLLER_SUFFIX;
    }

    private InputStream read(Part part, View view) throws IOException {
        Day day = archived(part, view.schedule().day(part.day()));
        if (part.shard() == PLAN) {
            return new ByteArrayInputStream(Json.write(PlanFile.of(day, catalogues.store())));
        }
        if (day.offloaded() && !store.recall(view, day, IntStream.of(part.shard()))) {
            throw new IOException("the nodes are still taking it from the object store");
        }
        return archives.export(view, part.day(), part.shard());
    }

    private static Day archived(Part part, Optional<Day> recorded) {
        String name = Minutes.formatDay(part.day());
        Day day = recorded.filter(known -> known.state().isArchived())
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

    static <T> T await(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof Refusal refusal
                    ? refusal
                    : new Refusal(503, "The controller did not answer.");
        }
    }
}
