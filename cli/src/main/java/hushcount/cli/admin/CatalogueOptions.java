package hushcount.cli.admin;

import hushcount.cli.send.CsvOptions;
import hushcount.cli.send.FieldNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How the node is to read a file of the catalogue's records. */
final class CatalogueOptions {
    @Option(
            names = "--field",
            paramLabel = "FIELD=NAME",
            description = "The file's name for a column, such as track=isrc or 'title=Track Name'.")
    @Nullable
    List<String> names;

    @Mixin
    SplitOption split = new SplitOption();

    @Option(
            names = "--date-format",
            paramLabel = "PATTERN",
            description =
                    "For release dates that do not start with their year, such as M/d/yyyy or 'M/d/yy from 1940'.")
    @Nullable
    String dateFormat;

    @Option(names = "--keep-spaces", description = "Spaces around a track's id are part of it.")
    boolean keepsSpaces;

    @Mixin
    CsvOptions csv = new CsvOptions();

    Map<String, String> query() {
        Map<String, String> query = new LinkedHashMap<>(FieldNames.parse(names == null ? List.of() : names));
        query.putAll(split.query());
        if (dateFormat != null) {
            query.put("_date_format", dateFormat);
        }
        if (keepsSpaces) {
            query.put("_keep_spaces", "true");
        }
        csv.forQuery().ifPresent(habits -> query.put("_csv", habits));
        return query;
    }
}
