package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.privacy.KeyCodec;
import hushcount.server.cluster.Refusal;
import hushcount.server.config.Minutes;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.read.RowLayout.Extra;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts of keys that the analyst names, with their changes, sums and groups. */
public final class LookUps {
    /** Keys times the published counts that each needs. */
    private static final int MOST_VALUES = 3 * Catalogue.MOST_KEYS;

    private final Environment env;
    private final CounterReader counters;

    public LookUps(Environment env, CounterReader counters) {
        this.env = env;
        this.counters = counters;
    }

    /** With a period, the row has the change over it too. */
    public Table one(Release release, @Nullable Period period, Map<String, String> key) {
        Found found = new Found(release, period, List.of(release.keys().encode(key)));
        return found.layout().table(Map.of(), found.readings());
    }

    /** A row for each key or, if the catalogue names groups, for each group in the order of its first key. */
    public Table many(Release release, @Nullable Period period, Catalogue catalogue) {
        Catalogue.Keys keys = catalogue.keysOf(release);
        Found found = new Found(release, period, keys.encoded());
        RowLayout layout = found.layout();
        Supplier<Sum> newSum = () -> new Sum(layout.figures(), found.coverage, found.roundingsOfChange);
        Sum sum = newSum.get();
        found.readings().forEach(sum::add);
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("minute", Minutes.format(release.minute()));
        summary.put("sum", sum.members());
        List<String> groupBy = catalogue.groupBy();
        if (groupBy == null) {
            return layout.table(summary, found.readings());
        }
        Map<List<String>, Sum> groups = new LinkedHashMap<>();
        for (int i = 0; i < keys.encoded().size(); i++) {
            groups.computeIfAbsent(keys.groups().get(i), _ -> newSum.get()).add(found.reading(i));
        }
        return new Table(
                summary,
                sum.columns(groupBy),
                groups.entrySet().stream().map(group -> group.getValue().cells(group.getKey())));
    }

    Stream<Reading> readings(Release release, Period period, List<byte[]> keys) {
        return new Found(release, period, keys).readings();
    }

    static void requireRoom(int keys, List<Span> spans) {
        if ((long) keys * valuesPerKey(spans) > MOST_VALUES) {
            throw new Refusal(413, "The request needs more than 750,000 counts. Ask for fewer keys or days.");
        }
    }

    private static int valuesPerKey(List<Span> spans) {
        return spans.stream().mapToInt(span -> span.minutes().length).sum();
    }

    /** The counters' answers, made into readings one at a time so that a large catalogue stays small. */
    private final class Found {
        private final Release release;
        private final List<byte[]> keys;
        private final List<Span> spans;
        private final @Nullable Coverage coverage;
        private final int roundingsOfChange;
        private final List<DayLookUp> bySpan;

        Found(Release release, @Nullable Period period, List<byte[]> keys) {
            this.release = release;
            this.keys = keys;
            spans = period == null ? List.of(new Span(null, release)) : period.spans();
            coverage = period == null ? null : period.coverage();
            requireRoom(keys.size(), spans);
            roundingsOfChange = period == null ? 0 : valuesPerKey(spans);
            SteadyLookUp lookUp = new SteadyLookUp(env, counters);
            bySpan = spans.stream()
                    .map(span -> new DayLookUp(lookUp, span.end(), keys, span.minutes()))
                    .toList();
            lookUp.finish();
        }

        RowLayout layout() {
            Set<Integer> keyIndexes =
                    keys.stream().map(key -> KeyCodec.keyIndex(key, 0)).collect(Collectors.toSet());
            Set<Extra> extras =
                    roundingsOfChange > 0 ? EnumSet.allOf(Extra.class) : EnumSet.of(Extra.MINUTE, Extra.LISTED);
            return new RowLayout(release.parameters(), keys.isEmpty() ? Set.of(0) : keyIndexes, extras);
        }

        Stream<Reading> readings() {
            return IntStream.range(0, keys.size()).mapToObj(this::reading);
        }

        Reading reading(int i) {
            return new Reading(
                    keys.get(i),
                    release.minute(),
                    bySpan.getLast().listed(i, release.minute()),
                    bySpan.getLast().total(i, release.minute()),
                    coverage == null ? null : change(i),
                    coverage);
        }

        private @Nullable Figure change(int i) {
            FigureSum sum = new FigureSum();
            for (int span = 0; span < spans.size(); span++) {
                sum.add(bySpan.get(span).change(i, spans.get(span)));
            }
            return sum.figures() < spans.size() ? null : sum.total(roundingsOfChange);
        }
    }
}
