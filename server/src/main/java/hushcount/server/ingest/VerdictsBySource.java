package hushcount.server.ingest;

import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** For each source, which is the name of a token, how many events got each status. */
public record VerdictsBySource(Map<String, Map<String, Long>> sources) {
    static final VerdictsBySource EMPTY = new VerdictsBySource(Map.of());

    static VerdictsBySource of(String source, List<Verdicts> batches) {
        long[] counts = new long[Verdict.values().length];
        for (Verdicts verdicts : batches) {
            for (int i = 0; i < verdicts.size(); i++) {
                counts[verdicts.verdict(i).code()]++;
            }
        }
        Map<String, Long> statuses = new LinkedHashMap<>();
        for (Verdict verdict : Verdict.values()) {
            statuses.merge(verdict.status(), counts[verdict.code()], Long::sum);
        }
        return new VerdictsBySource(Map.of(source, statuses));
    }

    VerdictsBySource plus(VerdictsBySource other) {
        Map<String, Map<String, Long>> sum = new TreeMap<>(sources);
        other.sources.forEach((source, statuses) -> sum.merge(source, statuses, (first, second) -> {
            Map<String, Long> both = new LinkedHashMap<>(first);
            second.forEach((status, count) -> both.merge(status, count, Long::sum));
            return both;
        }));
        return new VerdictsBySource(sum);
    }
}
