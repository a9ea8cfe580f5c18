package hushcount.cli.send;

import java.util.List;
import java.util.TreeSet;

/** The group under which a connector commits. Its members share the partitions, so they must want the same records. */
record ConsumerGroup(String name) {
    /** One for each cluster and each set of {@code --where} values. */
    static ConsumerGroup byDefault(String cluster, List<String> conditions) {
        String choice = conditions.isEmpty() ? "" : "-where-" + Mark.digest(new TreeSet<>(conditions));
        return new ConsumerGroup("hushcount-" + cluster + choice);
    }
}
