package hushcount.server.read.chart;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Scope;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Stop;
import hushcount.server.read.release.Waiting;
import hushcount.server.store.LruCache;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which {@link Chart}s a node merges, and keeps them. Merging costs as much as several questions to the counters, so it follows demand:
 *
 * <ol>
 *   <li>The first questions about a release go to the counters.
 *   <li>Then its <i>head</i> is merged: the largest rows, which hold the top of the world, of a region or of a large label.
 *   <li>Once several questions have needed more than the head, the whole release is merged, if it fits.
 * </ol>
 *
 * A release starts at the step that the minute before it reached. Merging a million rows takes seconds, so a few rankings still go to the
 * counters meanwhile, and one analyst does not notice it. A flood waits for the merge, which it would otherwise starve.
 */
public final class Charts {
    static final int HEAD_ROWS = 4096;
    static final int QUESTIONS_FOR_HEAD = 3;
    static final int QUESTIONS_FOR_WHOLE = 4;

    private static final int RANKINGS_THAT_PASS_A_MERGE = 8;

    /** In a flood none passes: their scans would cost the counters several times as much as the merge, just as the release comes out. */
    private static final int QUESTIONS_OF_FLOOD = 100;

    /** The head and the whole. */
    private static final int FREE_MERGES = 2;

    private static final int QUESTIONS_PER_FURTHER_MERGE = 100;
    private static final long ENTRY_BYTES = 1024;
    private static final int MOST_DEMANDS = 1024;

    /** With a period's length in place of its start, the minute before has the same subject. */
    private record Subject(int keyIndex, int periodMinutes, int minute) {
        static Subject of(Stop stop, int keyIndex) {
            Period period = stop.period();
            return new Subject(
                    keyIndex,
                    period == null ? 0 : period.length(),
                    stop.release().minute());
        }

        Subject before() {
            return new Subject(keyIndex, periodMinutes, minute - 1);
        }
    }

    private record Demand(
            AtomicInteger questions, AtomicInteger beyondHead, AtomicInteger merges, AtomicInteger passedMerge) {
        Demand() {
            this(new AtomicInteger(), new AtomicInteger(), new AtomicInteger(), new AtomicInteger());
        }
    }

    private record ChartName(Stop.Id stop, int keyIndex, boolean whole) {}

    private record IndexName(ChartName chart, String catalogue) {}

    private record DayAndKey(int day, int keyIndex) {}

    private final Environment env;
    private final long mostChartBytes;
    private final LruCache<Record, CompletableFuture<?>> kept;
    private final LruCache<Subject, Demand> demands = new LruCache<>(MOST_DEMANDS * ENTRY_BYTES);

    /** The first minute that was found not to fit. A day's listing only grows, so no later one is tried. */
    private final LruCache<DayAndKey, Integer> tooLargeFrom = new LruCache<>(MOST_DEMANDS * ENTRY_BYTES);

    /** What is being made is not counted among the kept bytes yet, so only one thing is. */
    private final Semaphore making = new Semaphore(1, true);

    public Charts(Environment env, long mostBytes) {
        this.env = env;
        mostChartBytes = mostBytes / 2;
        kept = new LruCache<>(mostBytes);
    }

    /** Takes counters without a scope, since all readers share the charts. Each reader's scope is in her filters. */
    public ChartReader reader(CounterReader counters, Catalogue catalogue) {
        return new ChartReader() {
            @Override
            public Optional<Stream<Reading>> largest(Stop stop, KeyFilter filter, int n) {
                return new Question(counters, catalogue, stop, filter).largest(n);
            }

            @Override
            public Optional<Stream<Reading>> every(Stop stop, KeyFilter filter) {
                return new Question(counters, catalogue, stop, filter).every();
            }
        };
    }

    private final class Question {
        private final CounterReader counters;
        private final Catalogue catalogue;
        private final Stop stop;
        private final Stop.Id stopId;
        private final KeyFilter filter;
        private final Subject subject;
        private final Demand demand;

        Question(CounterReader counters, Catalogue catalogue, Stop stop, KeyFilter filter) {
            this.counters = counters;
            this.catalogue = catalogue.within(Scope.ALL);
            this.stop = stop;
            this.filter = filter;
            stopId = stop.id();
            subject = Subject.of(stop, filter.keyIndex());
            demand = demands.getOrPut(subject, new Demand(), ENTRY_BYTES);
            demand.questions.incrementAndGet();
        }

        Optional<Stream<Reading>> largest(int n) {
            if (wantsWhole()
                    && !isWholeReady()
                    && !hasReached(Demand::questions, QUESTIONS_OF_FLOOD)
                    && demand.passedMerge.incrementAndGet() <= RANKINGS_THAT_PASS_A_MERGE) {
                var _ = merging(true)
                        .thenApply(chart -> chart.filter(_ -> needsIndex()).map(this::indexing));
                return Optional.empty();
            }
            return whole().or(this::head).flatMap(chart -> {
                int[] ranks = matching(chart).limit(n).toArray();
                if (chart.isWhole()
                        ? chart.size() > HEAD_ROWS && (ranks.length < n || ranks[n - 1] >= HEAD_ROWS)
                        : ranks.length < n) {
                    demand.beyondHead.incrementAndGet();
                }
                return chart.isWhole() || ranks.length == n
                        ? Optional.of(Arrays.stream(ranks).mapToObj(chart::reading))
                        : Optional.empty();
            });
        }

        Optional<Stream<Reading>> every() {
            demand.beyondHead.incrementAndGet();
            return whole().map(chart -> chart.inKeyOrder(matching(chart)).mapToObj(chart::reading));
        }

        private boolean hasReached(Function<Demand, AtomicInteger> count, int threshold) {
            return count.apply(demand).get() >= threshold
                    || demands.get(subject.before())
                            .filter(earlier -> count.apply(earlier).get() >= threshold)
                            .isPresent();
        }

        /** If the charts in demand do not fit together, merging one drops another. So a subject must earn each further merge. */
        private boolean mayUse(boolean whole) {
            return demand.merges.get() < FREE_MERGES + demand.questions.get() / QUESTIONS_PER_FURTHER_MERGE
                    || kept.get(chartName(whole)).isPresent();
        }

        private Optional<Chart> head() {
            return hasReached(Demand::questions, QUESTIONS_FOR_HEAD) && mayUse(false)
                    ? Waiting.awaitCounters(merging(false))
                    : Optional.empty();
        }

        private boolean wantsWhole() {
            return hasReached(Demand::beyondHead, QUESTIONS_FOR_WHOLE)
                    && mayUse(true)
                    && subject.minute < tooLargeFrom.get(listing()).orElse(Integer.MAX_VALUE);
        }

        private boolean isWholeReady() {
            return isMade(chartName(true)) && (!needsIndex() || isMade(indexName(true)));
        }

        private Optional<Chart> whole() {
            return wantsWhole() ? Waiting.awaitCounters(merging(true)) : Optional.empty();
        }

        private CompletableFuture<Optional<Chart>> merging(boolean whole) {
            return shared(
                    chartName(whole),
                    () -> {
                        demand.merges.incrementAndGet();
                        ChartMerge merge = new ChartMerge(env, counters, stop, subject.keyIndex, mostChartBytes);
                        Optional<Chart> chart = whole ? merge.ofAll() : merge.ofLargest(HEAD_ROWS);
                        if (chart.isEmpty()) {
                            tooLargeFrom.put(listing(), subject.minute, ENTRY_BYTES);
                        }
                        return chart;
                    },
                    chart -> chart.map(Chart::heapBytes).orElse(0L));
        }

        private IntStream matching(Chart chart) {
            Catalogue named = filter.catalogue().isEmpty() ? Catalogue.EMPTY : catalogue;
            return candidates(chart).filter(rank -> {
                byte[] key = chart.key(rank);
                return filter.matches(key, 0, key.length, named);
            });
        }

        private IntStream candidates(Chart chart) {
            return needsIndex()
                    ? Waiting.awaitCounters(indexing(chart)).candidates(filter)
                    : IntStream.range(0, chart.size());
        }

        private boolean needsIndex() {
            return !(filter.fields().isEmpty()
                    && filter.details().isEmpty()
                    && filter.words().requiredWords().isEmpty()
                    && filter.scope().where().isEmpty());
        }

        private CompletableFuture<ChartIndex> indexing(Chart chart) {
            return shared(
                    indexName(chart.isWhole()),
                    () -> new ChartIndex(chart, stop.release().keyFields().get(subject.keyIndex), catalogue),
                    ChartIndex::heapBytes);
        }

        private DayAndKey listing() {
            return new DayAndKey(Minutes.day(subject.minute), subject.keyIndex);
        }

        private ChartName chartName(boolean whole) {
            return new ChartName(stopId, subject.keyIndex, whole);
        }

        private IndexName indexName(boolean whole) {
            return new IndexName(chartName(whole), catalogue.id());
        }
    }

    private boolean isMade(Record name) {
        return kept.get(name).filter(CompletableFuture::isDone).isPresent();
    }

    /** Makes a value once for all who ask, on a thread that yields to verdicts and releases. A failure is not kept. */
    @SuppressWarnings("unchecked") // Each type of name has one type of value.
    private <T> CompletableFuture<T> shared(Record name, Supplier<T> make, ToLongFunction<T> heapBytes) {
        CompletableFuture<T> own = new CompletableFuture<>();
        Optional<CompletableFuture<?>> earlier = kept.putIfAbsent(name, own, ENTRY_BYTES);
        if (earlier.isEmpty()) {
            env.threads("chart", Urgency.BULK)
                    .newThread(() -> {
                        making.acquireUninterruptibly();
                        try {
                            T value = make.get();
                            kept.put(name, own, ENTRY_BYTES + heapBytes.applyAsLong(value));
                            own.complete(value);
                        } catch (RuntimeException | InternalError failure) {
                            kept.remove(name);
                            own.completeExceptionally(failure);
                        } finally {
                            making.release();
                        }
                    })
                    .start();
        }
        return (CompletableFuture<T>) earlier.orElse(own);
    }
}
