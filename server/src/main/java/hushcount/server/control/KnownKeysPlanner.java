package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.KnownKeys;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.KnownKeysFile;
import hushcount.server.catalogue.SharedFiles;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.view.Day;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the next plan's {@link KnownKeys} to a shared file. They come from the day before's release of 22:55, read as an
 * analyst would, and from the catalogue. One for each term, on its thread. It never blocks.
 */
final class KnownKeysPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(KnownKeysPlanner.class);

    /** A release date is a local one, and most releases have had their rise a few days after it. */
    private static final List<Integer> DAYS_TO_RELEASE = List.of(0, 1, -1, -2);

    /** @param file null if the day has no known keys */
    record Choice(@Nullable String file, @Nullable PreferredKeys preferred) {
        static final Choice NONE = new Choice(null, null);
    }

    /** All that a draft is made from. */
    private record Order(
            int day,
            List<KeySpec> keys,
            boolean prefers,
            @Nullable StoredCatalogue catalogue) {}

    private final Environment env;
    private final KeyHasher hasher;
    private final CounterReader counters;
    private final SharedFiles files;
    private final PlanPatience patience;
    private @Nullable Order order;
    private @Nullable CompletableFuture<Choice> draft;

    KnownKeysPlanner(Environment env, KeyHasher hasher, CounterReader counters, SharedFiles files) {
        this.env = env;
        patience = new PlanPatience(env);
        this.hasher = hasher;
        this.counters = counters;
        this.files = files;
    }

    /** For the first day that has no plan; empty while it is worth asking again. */
    Optional<Choice> next(ControllerState state, long nowMillis) {
        Parameters parameters = state.policy().settings().privacy();
        int day = Calendar.firstUnfrozenDay(state);
        patience.noteUnplanned(day, nowMillis);
        return KnownKeys.canList(parameters) ? choose(state, parameters, day, nowMillis) : Optional.of(Choice.NONE);
    }

    private Optional<Choice> choose(ControllerState state, Parameters parameters, int day, long nowMillis) {
        int minute = PlanPatience.releaseOf(day - 1);
        View.Standing standing = mayHaveListed(state, day - 1) ? state.view().standing(minute) : View.Unreadable.NEVER;
        StoredCatalogue catalogue = state.schedule().catalogue();
        boolean coming = standing == View.Unreadable.NOT_YET;
        if (!coming && !(standing instanceof View.Published) && catalogue == null) {
            return Optional.of(Choice.NONE);
        }
        Order wanted = new Order(day, parameters.keys(), parameters.caps().prefersKnownKeys(), catalogue);
        if (patience.await(state, day - 1) || !wanted.equals(order)) {
            order = wanted;
            draft = null;
        }
        if (draft != null && draft.state() == Future.State.SUCCESS) {
            return Optional.of(draft.resultNow());
        }
        boolean underWay = draft != null && !draft.isDone();
        long spent = patience.timesSpent(state, nowMillis);
        if (underWay ? spent >= 2 : spent >= 1 && (coming || draft != null)) {
            LOG.warn(
                    "{} has no known keys, so keys will be listed later than usual: {}",
                    Minutes.formatDay(day),
                    draft != null && draft.isCompletedExceptionally()
                            ? draft.exceptionNow().toString()
                            : "the day before's release did not come in time");
            return Optional.of(Choice.NONE);
        }
        if (!coming && (draft == null || (!underWay && patience.takeTry()))) {
            draft = CompletableFuture.supplyAsync(
                    () -> write(state.view(), parameters, day, standing, minute), env::spawn);
        }
        return Optional.empty();
    }

    /** A day with neither events nor known keys lists nothing, so a clock that jumps need not wait for its releases. */
    private boolean mayHaveListed(ControllerState state, int day) {
        return state.schedule()
                .day(day)
                .map(Day::plan)
                .filter(plan -> !patience.wasSkipped(day) || plan.knownKeys() != null)
                .isPresent();
    }

    private Choice write(View view, Parameters parameters, int day, View.Standing before, int minute) {
        Catalogue catalogue = Catalogue.of(view, files)
                .orElseThrow(() -> new IllegalStateException("this node has no copy of the catalogue yet"));
        boolean fits = parameters.fields().contains(catalogue.field());
        KnownKeys known = new KnownKeys(
                parameters, fits ? catalogue.field() : parameters.fields().getFirst());
        if (before instanceof View.Published published) {
            IntStream.range(0, published.day().plan().calibration().floors().size())
                    .forEach(keyIndex -> readListed(view, published, minute, keyIndex, known));
        }
        List<String> releases = firstThatFit(DAYS_TO_RELEASE.stream()
                .filter(_ -> fits)
                .flatMap(ahead -> catalogue.itemsWith(Map.of(
                        Catalogue.RELEASED,
                        LocalDate.ofEpochDay((long) day + ahead).toString()))));
        List<String> all = fits
                        && catalogue.rows() <= KnownKeys.MOST_IN_SET
                        && catalogue.items().mapToLong(String::length).sum() <= KnownKeys.MOST_CHARACTERS_IN_SET
                ? catalogue.items().toList()
                : List.of();
        try {
            return share(view, known, releases, all);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> firstThatFit(Stream<String> items) {
        long[] characters = {0};
        return items.takeWhile(item -> (characters[0] += item.length()) <= KnownKeys.MOST_CHARACTERS_IN_SET)
                .limit(KnownKeys.MOST_IN_SET)
                .toList();
    }

    private void readListed(View view, View.Published day, int minute, int keyIndex, KnownKeys known) {
        Page page = null;
        do {
            byte[] after = page == null ? new byte[0] : page.next();
            page = counters.listed(view.topology(), day, minute, KeyFilter.all(keyIndex), after)
                    .join();
            page.rows().forEach(row -> known.addListed(day.day().plan().calibration(), row.key(), row.count()));
        } while (!page.last());
    }

    private Choice share(View view, KnownKeys known, List<String> releases, List<String> all) throws IOException {
        Path path = files.draft();
        try {
            try (KnownKeysFile.Writer file = new KnownKeysFile.Writer(path)) {
                known.choose(releases, all, (key, deviations) -> file.add(hasher.hash(key), key, deviations));
                if (file.isEmpty()) {
                    return Choice.NONE;
                }
            }
            String id = files.add(path);
            Quorum.of(
                            view.topology().roster().controller().members(),
                            node -> files.copyTo(node, id, SharedFiles.Need.RELEASES))
                    .join();
            return new Choice(id, known.preferred(releases));
        } finally {
            Files.deleteIfExists(path);
        }
    }
}
