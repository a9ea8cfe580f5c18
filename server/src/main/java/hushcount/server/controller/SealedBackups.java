package hushcount.server.controller;

import hushcount.server.cluster.Day;
import hushcount.server.cluster.DayBackups;
import hushcount.server.cluster.Refusal;
import hushcount.server.cluster.View;
import hushcount.server.config.Genesis;
import hushcount.server.config.Json;
import hushcount.server.config.Minutes;
import hushcount.server.counter.copy.Backups;
import hushcount.server.counter.file.DamageException;
import hushcount.server.read.Catalogue;
import hushcount.server.store.Sealing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A backup holds exact counts and the day's secret, and an operator's token also sits in every monitoring system. So
 * each file is sealed under a key that only the nodes have, which also keeps a restore from bringing in a made-up day.
 */
public final class SealedBackups implements DayBackups {
    private static final Pattern FILE = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)\\.(plan|\\d{1,6})");
    private static final int PLAN = -1;
    private static final int MOST_PLAN_BYTES = 4 << 20;

    private record Part(int day, int shard) {}

    private final Genesis genesis;
    private final ControllerLink controller;
    private final Backups archives;
    private final Sealing sealing;

    public SealedBackups(Genesis genesis, ControllerLink controller, Backups archives) {
        this.genesis = genesis;
        this.controller = controller;
        this.archives = archives;
        this.sealing = new Sealing(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(genesis.countKey().k0())
                .putLong(genesis.countKey().k1())
                .array());
    }

    @Override
    public Catalogue catalogue() {
        return new Catalogue(
                genesis.clusterId(),
                genesis.counterShards(),
                await(controller.freshView()).schedule().days().stream()
                        .filter(day -> day.closing() != null)
                        .map(day -> LocalDate.ofEpochDay(day.number()))
                        .toList());
    }

    @Override
    public void export(String file, OutputStream out) throws IOException {
        Part part = parse(file);
        try (InputStream plain = read(part, await(controller.freshView()))) {
            sealing.seal(file, plain, out);
        }
    }

    @Override
    public void restore(String file, InputStream in, String operator) throws IOException {
        Part part = parse(file);
        try {
            if (part.shard() == PLAN) {
                ByteArrayOutputStream plain = new ByteArrayOutputStream();
                sealing.open(file, new ByteArrayInputStream(in.readNBytes(MOST_PLAN_BYTES)), plain);
                await(controller.restore(operator, Json.read(plain.toByteArray(), ClosedDay.class)));
            } else {
                View view = await(controller.freshView());
                closedDay(part, view);
                archives.restore(view, part.day(), part.shard(), out -> sealing.open(file, in, out));
            }
        } catch (Sealing.BrokenSealException | DamageException e) {
            throw new Refusal(400, file + " cannot be restored: " + e.getMessage() + ".");
        } catch (IOException e) {
            throw new Refusal(503, file + " was not restored: " + e.getMessage() + ".");
        }
    }

    private InputStream read(Part part, View view) {
        Day day = closedDay(part, view);
        if (part.shard() == PLAN) {
            int firstMinute = Math.max(view.schedule().firstMinute(), Minutes.firstOf(part.day()));
            return new ByteArrayInputStream(Json.write(new ClosedDay(day, firstMinute)));
        }
        try {
            return archives.export(view, part.day(), part.shard());
        } catch (IOException e) {
            throw new Refusal(
                    503, "Counter shard " + part.shard() + " cannot be read just now: " + e.getMessage() + ".");
        }
    }

    private static Day closedDay(Part part, View view) {
        return view.schedule()
                .day(part.day())
                .filter(day -> day.closing() != null)
                .orElseThrow(() ->
                        new Refusal(404, Minutes.formatDay(part.day()) + " is not a closed day of this cluster."));
    }

    private Part parse(String file) {
        Matcher name = FILE.matcher(file);
        try {
            if (name.matches()) {
                int shard = name.group(2).equals("plan") ? PLAN : Integer.parseInt(name.group(2));
                if (shard < genesis.counterShards()) {
                    return new Part(
                            Math.toIntExact(LocalDate.parse(name.group(1)).toEpochDay()), shard);
                }
            }
        } catch (DateTimeParseException e) {
            // Reported below.
        }
        throw new Refusal(404, "A backup's files are DAY.plan and DAY.0 to DAY." + (genesis.counterShards() - 1) + ".");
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
