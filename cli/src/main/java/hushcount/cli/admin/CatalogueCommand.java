package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.api.Failure;
import hushcount.cli.send.CsvOptions;
import hushcount.cli.send.FieldNames;
import hushcount.cli.send.Totals;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;

@Command(name = "catalogue", header = "Store the tracks' titles, artists, albums, labels and release dates.")
final class CatalogueCommand {
    @ParentCommand
    AdminCommand admin = new AdminCommand();

    @Command(
            name = "store",
            header = "Replace the catalogue with a file's.",
            description =
                    "Answers show it at once. Its new releases are listed sooner from the first day whose plan is not"
                            + " frozen yet. Every analyst can read it, so it must not be made from plays.")
    void store(
            @Parameters(
                            paramLabel = "FILE",
                            description =
                                    "CSV with a header, NDJSON or JSON, perhaps in gzip, or Parquet. A record has track, and any"
                                            + " of title, artist, album, label and released. Write two artists as 'Ada; Bo', as a JSON array, or in a record each.")
                    Path file,
            @Option(
                            names = "--describes",
                            paramLabel = "FIELD",
                            description = "The key field that it describes (default: the first, such as track).")
                    @Nullable
                    String field,
            @Option(
                            names = "--field",
                            paramLabel = "FIELD=NAME",
                            description = "The file's name for a column, such as track=isrc or 'title=Track Name'.")
                    @Nullable
                    List<String> names,
            @Option(
                            names = "--split",
                            paramLabel = "COLUMN=SEPARATOR",
                            description =
                                    "What stands between several names in one cell, such as 'artist=, '. [] reads cells such as {Ada} and [Ada] as lists. With nothing after the = no cell is split (default: '; ' in artist, label and released).")
                    @Nullable
                    List<String> separators,
            @Option(
                            names = "--date-format",
                            paramLabel = "PATTERN",
                            description =
                                    "For release dates that do not start with their year, such as M/d/yyyy or 'M/d/yy from 1940'.")
                    @Nullable
                    String dateFormat,
            @Option(names = "--keep-spaces", description = "Spaces around a track's id are part of it.")
                    boolean keepsSpaces,
            @Mixin CsvOptions csv)
            throws IOException {
        Map<String, String> query = new LinkedHashMap<>(FieldNames.parse(names == null ? List.of() : names));
        if (field != null) {
            query.put("_field", field);
        }
        for (String option : separators == null ? List.<String>of() : separators) {
            String[] parts = option.split("=", 2);
            if (parts.length < 2
                    || !Catalogue.DETAILS.contains(parts[0])
                    || query.put("_split_" + parts[0], parts[1]) != null) {
                throw Failure.misuse("--split takes one COLUMN=SEPARATOR for each of %s, such as 'artist=, '"
                        .formatted(String.join(", ", Catalogue.DETAILS)));
            }
        }
        if (dateFormat != null) {
            query.put("_date_format", dateFormat);
        }
        if (keepsSpaces) {
            query.put("_keep_spaces", "true");
        }
        csv.forQuery().ifPresent(habits -> query.put("_csv", habits));
        print(CatalogueUpload.send(api(), file, query));
    }

    @Command(name = "show", header = "Say what the catalogue holds.")
    void show() throws IOException {
        print(api().read(CatalogueUpload.PATH).require());
    }

    @Command(name = "remove", header = "Remove the catalogue.")
    void remove() throws IOException {
        print(api().order(CatalogueUpload.PATH + "/remove", Map.of()).require());
    }

    private Api api() throws IOException {
        return admin.connection.api(Role.OPERATOR);
    }

    private static void print(JsonNode catalogue) {
        long rows = catalogue.required("rows").asLong();
        if (rows == 0) {
            System.out.println("The cluster has no catalogue.");
            return;
        }
        String columns = catalogue
                .required("columns")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(", "));
        System.out.println("The catalogue has " + Totals.grouped(rows) + " records of "
                + catalogue.required("field").asString() + ", with " + (columns.isEmpty() ? "nothing else" : columns)
                + ".");
        if (!columns.contains("title") || !columns.contains("released")) {
            System.out.println("It can hold title, artist, album, label and released. If the file has one under another"
                    + " name, give that with --field, such as released=release_date.");
        }
    }
}
