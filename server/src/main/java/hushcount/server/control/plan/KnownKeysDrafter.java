package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.ListingLadder;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.Publishing;
import hushcount.privacy.Rise;
import hushcount.privacy.Tallies;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.adaptive.LookUps;
import hushcount.privacy.adaptive.PriceChooser;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.HeavyListening;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.KnownKeysFile;
import hushcount.server.catalogue.SharedFiles;
import hushcount.server.control.plan.KnownKeysPlanner.Choice;
import hushcount.server.control.quorum.Quorum;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.view.HeapLender;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a day's {@link KnownKeys} and its prices to shared files. They come from the day before's release of 22:55, read as an analyst
 * would, and from the catalogue. A draft takes much heap, so a node makes one at a time, whatever the term.
 */
public final class KnownKeysDrafter {
    private static final Logger LOG = LoggerFactory.getLogger(KnownKeysDrafter.class);

    /** A release date is a local one, and most releases have had their rise a few days after it. */
    private static final List<Integer> DAYS_TO_RELEASE = List.of(0, 1, -1, -2);

    private final Environment env;
    private final KeyHasher hasher;
    private final CounterReader counters;
    private final SharedFiles files;
    private final HeapLender heap;
    private CompletableFuture<Choice> newest = CompletableFuture.completedFuture(Choice.NONE);
    private CompletableFuture<Choice> written = newest;

    /** Whether the newest draft is to go on without the rest of the catalogue. */
    private volatile boolean hurried;

    public KnownKeysDrafter(
            Environment env, KeyHasher hasher, CounterReader counters, SharedFiles files, HeapLender heap) {
        this.env = env;
        this.hasher = hasher;
        this.counters = counters;
        this.files = files;
        this.heap = heap;
    }

    /** On the controller's thread. It stops the draft before, and begins once that has let go. Cancelling stops it too. */
    CompletableFuture<Choice> draft(View view, Parameters parameters, int day, View.Standing before) {
        CompletableFuture<Choice> result = new CompletableFuture<>();
        newest.cancel(false);
        newest = result;
        hurried = false;
        Draft draft = new Draft(view, parameters, day, result);
        written = written.handleAsync((_, _) -> draft.write(before), env::spawn);
        var _ = written.thenCompose(draft::share).whenComplete((choice, failure) -> {
            if (failure == null) {
                result.complete(choice);
            } else {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    /** Going through a large catalogue takes minutes. The newest draft then makes do with what it has found. */
    void hurry() {
        hurried = true;
    }

    private static List<String> firstThatFit(Stream<String> items) {
        long[] characters = {0};
        return items.takeWhile(item -> (characters[0] += item.length()) <= KnownKeys.MOST_CHARACTERS_IN_SET)
                .limit(KnownKeys.MOST_IN_SET)
                .toList();
    }

    private final class Draft {
        private final View view;
        private final Parameters parameters;
        private final int day;
        private final Future<Choice> result;
        private long lookedUp;

        Draft(View view, Parameters parameters, int day, Future<Choice> result) {
            this.view = view;
            this.parameters = parameters;
            this.day = day;
            this.result = result;
        }

        Choice write(View.Standing before) {
            requireWanted();
            try (HeapLender.Loan _ = heap.lend(KnownKeys.MOST_HEAP_BYTES)) {
                requireWanted();
                return choose(before);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CompletionException(e);
            }
        }

        private Choice choose(View.Standing before) throws IOException {
            StoredCatalogue stored = view.schedule().catalogue();
            Catalogue catalogue = stored != null && files.isLost(stored.file())
                    ? Catalogue.EMPTY
                    : Catalogue.of(view, files)
                            .orElseThrow(() -> new IllegalStateException("this node has no copy of the catalogue yet"));
            boolean fits = parameters.fields().contains(catalogue.field());
            KnownKeys known = new KnownKeys(
                    parameters, fits ? catalogue.field() : parameters.fields().getFirst());
            PriceChooser.Choice prices = PriceChooser.Choice.NONE;
            if (before instanceof View.Published published) {
                IntStream.range(0, published.day().plan().calibration().floors().size())
                        .filter(keyIndex ->
                                published.day().plan().calibration().publishing(keyIndex) == Publishing.MINUTELY)
                        .forEach(keyIndex -> readListed(published, keyIndex, known));
                prices = choosePrices(published, fits ? catalogue : Catalogue.EMPTY, known);
            }
            List<String> releases = firstThatFit(DAYS_TO_RELEASE.stream()
                    .filter(_ -> fits)
                    .flatMap(ahead -> catalogue.itemsReleasedOn(day + ahead)));
            String table =
                    prices.prices().isEmpty() ? null : files.add(prices.prices().toBytes());
            return new Choice(
                    save(known, releases), ListingLadder.endingAt(known.thresholdOf(0)), table, prices.meanPrice());
        }

        private void readListed(View.Published before, int keyIndex, KnownKeys known) {
            int minute = PlanPatience.releaseOf(before.day().number());
            Page page = null;
            do {
                requireWanted();
                byte[] after = page == null ? new byte[0] : page.next();
                page = counters.listed(view.topology(), before, minute, KeyFilter.all(keyIndex), after)
                        .join();
                page.rows().forEach(row -> known.addListed(before.day().plan().calibration(), row.key(), row.count()));
            } while (!page.last());
        }

        /** The refused share sets the thresholds, and the counted events tell what prices would cost. */
        private PriceChooser.Choice choosePrices(View.Published before, Catalogue catalogue, KnownKeys known) {
            Calibration calibration = before.day().plan().calibration();
            Parameters earlier = calibration.parameters();
            if (!earlier.estimation().enabled()) {
                return PriceChooser.Choice.NONE;
            }
            Estimator.Published levels = lookUp(before, HeavyListening.keys(earlier));
            Estimator everyone = Estimators.ofEveryone(
                    calibration, 0, 0, lookUp(before, Tallies.keys(earlier, 0, List.of())), levels);
            Activity activity = HeavyListening.keys(earlier).size() < Activity.LEVELS
                    ? null
                    : Activity.published(
                            calibration,
                            IntStream.range(0, Activity.LEVELS)
                                    .mapToObj(level -> levels.tally(level, Activity.MINUTE))
                                    .toList());
            everyone.mostRefusedShare(Activity.MINUTE)
                    .ifPresent(refused -> known.addRefusedShare(calibration, refused, activity));
            OptionalDouble counted = everyone.countedEvents(Activity.MINUTE);
            if (counted.isEmpty()) {
                return PriceChooser.Choice.NONE;
            }
            Prices earlierPrices = counters.priceTables()
                    .pricesOf(calibration)
                    .orElseThrow(
                            () -> new IllegalStateException("this node has no copy of the day before's prices yet"));
            long beganNanos = env.nanoTime();
            Predicate<String> goesOn = LookUps.inWholeSteps(() -> hurried);
            known.lookUp(
                    new LookUps(calibration, earlierPrices, (keys, counts) -> readUnlisted(before, keys, counts)),
                    () -> catalogue.items().takeWhile(goesOn),
                    catalogue.rows());
            LOG.info(
                    "Looked up {} keys in {} s for the prices of {}{}",
                    lookedUp,
                    Duration.ofNanos(env.nanoTime() - beganNanos).toSeconds(),
                    Minutes.formatDay(day),
                    hurried ? ", until the plan was overdue" : "");
            return known.choosePrices(counted.getAsDouble());
        }

        /** Every key is looked up, played or not, and only its published count is read. */
        private void readUnlisted(View.Published before, List<byte[]> keys, ObjLongConsumer<byte[]> unlisted) {
            requireWanted();
            int[] minute = {PlanPatience.releaseOf(before.day().number())};
            List<KeyCounts> counts =
                    counters.lookUp(view.topology(), before, keys, minute).join();
            lookedUp += keys.size();
            for (int key = 0; key < keys.size(); key++) {
                if (!counts.get(key).listed(0)) {
                    unlisted.accept(keys.get(key), counts.get(key).count(0));
                }
            }
        }

        /** At the minute that a draft reads, and just before each rise of the caps. Any other minute gets the next one's value. */
        private Estimator.Published lookUp(View.Published before, List<byte[]> keys) {
            List<Rise> rises = before.day().plan().calibration().rises();
            int[] minutes = IntStream.rangeClosed(0, Rise.periodAt(rises, Activity.MINUTE))
                    .map(period -> Minutes.firstOf(before.day().number())
                            + Math.min(Activity.MINUTE, Rise.lastMinuteOf(rises, period)))
                    .toArray();
            List<KeyCounts> counts = keys.isEmpty()
                    ? List.of()
                    : counters.lookUp(view.topology(), before, keys, minutes).join();
            return (position, minute) -> counts.get(position).count(Rise.periodAt(rises, minute));
        }

        private @Nullable String save(KnownKeys known, List<String> releases) throws IOException {
            Path path = files.draft();
            try {
                try (KnownKeysFile.Writer file = new KnownKeysFile.Writer(path)) {
                    known.choose(releases, (key, deviations) -> {
                        requireWanted();
                        file.add(hasher.hash(key), key, deviations);
                    });
                    if (file.isEmpty()) {
                        return null;
                    }
                }
                return files.add(path);
            } finally {
                Files.deleteIfExists(path);
            }
        }

        CompletableFuture<Choice> share(Choice choice) {
            requireWanted();
            List<String> controller = view.topology().roster().controller().members();
            return CompletableFuture.allOf(Stream.concat(
                                    Stream.ofNullable(choice.file()), Stream.ofNullable(choice.prices()))
                            .map(file ->
                                    Quorum.of(controller, node -> files.copyTo(node, file, SharedFiles.Need.RELEASES)))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> choice);
        }

        private void requireWanted() {
            if (result.isCancelled()) {
                throw new CancellationException();
            }
        }
    }
}
