package hushcount.bench.fleet;

import java.util.DoubleSummaryStatistics;
import java.util.List;

/** The metrics of the nodes that answered, at one time. */
record Gauges(List<String> pages) {
    static Gauges scrape(Nodes nodes) {
        return new Gauges(nodes.all().stream()
                .map(node -> Nodes.async(() -> Nodes.tryOnce(node, api -> api.get("/metrics"))))
                .toList()
                .stream()
                .flatMap(answer -> answer.join().stream())
                .map(answer -> answer.body())
                .toList());
    }

    /** Over the nodes. The name has no prefix and no labels. */
    DoubleSummaryStatistics of(String name) {
        String start = "hushcount_" + name + " ";
        return pages.stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(start))
                .mapToDouble(line -> Double.parseDouble(line.substring(start.length())))
                .summaryStatistics();
    }
}
