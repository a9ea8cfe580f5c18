package hushcount.bench;

import java.util.List;
import java.util.stream.DoubleStream;

/** Some nodes' pages of metrics, from one moment. */
public record Gauges(List<String> pages) {
    /** The values of all nodes. The name has no prefix, and without labels it stands for all its labels. */
    public DoubleStream of(String name) {
        String start = "hushcount_" + name;
        return pages.stream()
                .flatMap(String::lines)
                .filter(line -> line.startsWith(start + " ") || line.startsWith(start + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
    }
}
