package hushcount.cli.read.postgres;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.StandardOutput;
import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code export --to jdbc:postgresql://…}. The database holds all of its state, so after any fault it starts as a new run would.
 *
 * @param key the fields of a rollup, apart by commas; null for the main key
 * @param labels those whose unlisted tracks are wanted too
 */
public record PostgresExport(Api api, String url, @Nullable String key, List<String> labels, boolean follow) {
    private static final Duration POLL_PAUSE = Duration.ofMillis(500);
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);
    private static final Duration BETWEEN_REFRESHES = Duration.ofSeconds(5);

    public static boolean isUrl(String text) {
        return text.startsWith("jdbc:") || text.contains("://");
    }

    public void run(@Nullable Instant from) throws IOException {
        Integer fromDay = from == null ? null : Minutes.day(Minutes.of(from.toEpochMilli()));
        Address address = Address.of(url);
        for (; ; Deadline.sleep(OUTAGE_PAUSE)) {
            try (Database database = new Database(address)) {
                database.prepare();
                Layout layout = new LayoutChoice(api, key).layoutFor(database);
                if (!labels.isEmpty() && !layout.goesByCatalogue()) {
                    throw new Failure(
                            "--label needs a key that has " + layout.item() + " and none of the catalogue's columns");
                }
                Tables tables = new Tables(database, layout, new ClusterSource(api, layout.fields()), labels, fromDay);
                tables.cursor()
                        .ifPresent(last -> System.err.println(
                                "Going on from " + Minutes.format(last + 1) + ", after the tables' cursor."));
                if (follow) {
                    follow(tables);
                } else {
                    copyAll(tables);
                }
                return;
            } catch (Database.Trouble e) {
                awaitEndOf(e, e.mayPass());
            } catch (Failure e) {
                awaitEndOf(e, mayPass(e));
            }
        }
    }

    private static void copyAll(Tables tables) throws IOException {
        tables.refreshCatalogue();
        boolean more = true;
        while (more) {
            more = advance(tables);
        }
        more = true;
        while (more) {
            more = tables.tidy();
        }
        Optional<String> gap = tables.requireKeyAndFindGap();
        if (gap.isPresent()) {
            throw new Failure(gap.get());
        }
    }

    /** Releases come first, and the rest is done between them. The catalogue is renewed whatever else fails. */
    private void follow(Tables tables) throws IOException {
        Deadline refresh = Deadline.after(Duration.ZERO);
        String lastSeen = "";
        boolean mayHaveWork = true;
        while (true) {
            try {
                if (refresh.passed()) {
                    mayHaveWork = true;
                    tables.refreshCatalogue();
                    refresh = Deadline.after(BETWEEN_REFRESHES);
                }
                // Only a cheap sign that there is news. Whatever it answers, the next refresh looks at the days.
                String latest = api.get("/v1/releases/latest").body();
                mayHaveWork |= !latest.equals(lastSeen);
                lastSeen = latest;
                if (!mayHaveWork) {
                    Deadline.sleep(POLL_PAUSE);
                } else if (!advance(tables) && !tables.tidy()) {
                    tables.requireKeyAndFindGap().ifPresent(tables::sayOnce);
                    mayHaveWork = false;
                }
            } catch (Failure e) {
                awaitEndOf(e, mayPass(e));
                Deadline.sleep(OUTAGE_PAUSE);
            }
        }
    }

    private static boolean advance(Tables tables) throws IOException {
        Optional<Integer> committed = tables.advance();
        if (committed.isPresent()) {
            StandardOutput.println(Minutes.format(committed.get()));
        }
        return committed.isPresent();
    }

    /** A day or a track may go between the cluster's account and the read. The next step gets a new account. */
    private static boolean mayPass(Failure failure) {
        return failure.mayPass()
                || failure.isRefusalFor(
                        Refusal.Type.PAST_RETENTION, Refusal.Type.NO_RELEASE, Refusal.Type.OUTSIDE_SCOPE);
    }

    private void awaitEndOf(RuntimeException fault, boolean mayPass) {
        if (!follow || !mayPass) {
            throw fault;
        }
        System.err.println("Will try again: " + fault.getMessage());
    }
}
