package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.server.catalogue.Catalogue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the cells of a catalogue's file are split into names. */
public final class SplitOption {
    @Option(
            names = "--split",
            paramLabel = "COLUMN=SEPARATOR",
            description =
                    "What stands between several names in a cell of the catalogue, such as 'artist=, '. [] reads cells such as {Ada} and [Ada] as lists. With nothing after the = no cell is split (default: '; ' in artist, label and released).")
    @Nullable
    List<String> separators;

    public Map<String, String> query() {
        Map<String, String> query = new LinkedHashMap<>();
        for (String option : separators == null ? List.<String>of() : separators) {
            String[] parts = option.split("=", 2);
            if (parts.length < 2
                    || !Catalogue.DETAILS.contains(parts[0])
                    || query.put("_split_" + parts[0], parts[1]) != null) {
                throw Failure.misuse("--split takes one COLUMN=SEPARATOR for each of %s, such as 'artist=, '"
                        .formatted(String.join(", ", Catalogue.DETAILS)));
            }
        }
        return query;
    }
}
