package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.privacy.WatchList;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks the FIELD=VALUE words of a command. */
final class Filters {
    private Filters() {}

    /** If a request groups by an unknown name, the node takes it for a mere label, and gives all events under it. */
    static void requireKnown(Api api, Set<String> names, List<String> groupBy, Instant release) {
        List<String> unknown = new ArrayList<>(groupBy);
        unknown.removeIf(name -> !names.contains(name) || name.equals(WatchList.FIELD));
        if (unknown.isEmpty()) {
            return;
        }
        LocalDate day = LocalDate.ofInstant(release, ZoneOffset.UTC);
        api.read("/v1/catalogue").require().required("columns").forEach(column -> unknown.remove(column.asString()));
        api.read("/v1/privacy?day=" + day)
                .require()
                .findValues("key")
                .forEach(key -> key.forEach(field -> unknown.remove(field.asString())));
        if (!unknown.isEmpty()) {
            throw new Failure("neither a key of %s nor the catalogue has \"%s\"".formatted(day, unknown.getFirst()));
        }
    }
}
