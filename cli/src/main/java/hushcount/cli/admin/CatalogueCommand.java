package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.send.Totals;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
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
            @Mixin CatalogueOptions options)
            throws IOException {
        Map<String, String> query = options.query();
        if (field != null) {
            query.put("_field", field);
        }
        print(CatalogueUpload.send(api(), file, query));
    }

    @Command(
            name = "update",
            header = "Add, change and withdraw some records.",
            description =
                    "All of the file takes effect at once, or none of it. A track's records in it replace all that the track had.")
    void update(
            @Parameters(
                            paramLabel = "FILE",
                            description =
                                    "Whole records, as for store. One whose column withdrawn is true takes its track out.")
                    Path file,
            @Mixin CatalogueOptions options)
            throws IOException {
        print(CatalogueUpload.update(api(), file, options.query()));
    }

    @Command(name = "show", header = "Say what the catalogue holds.")
    void show() throws IOException {
        print(api().read(CatalogueUpload.PATH).require());
    }

    @Command(name = "remove", header = "Remove the catalogue.")
    void remove(
            @Option(
                            names = "--forget",
                            description =
                                    "Also give up the records that earlier days were counted with. Their rollups may then read 0 for a key that they lacked.")
                    boolean forgets)
            throws IOException {
        print(api().order(CatalogueUpload.PATH + "/remove" + (forgets ? "?forget=true" : ""), Map.of())
                .require());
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
