package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.WholeFile;
import hushcount.formats.output.RowFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Fetches the listed rows of whole releases. A null minute means the latest. */
public final class Download {
    private static final DateTimeFormatter FILE_NAME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmm'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final Api api;
    private final Question question;
    private final RowFormat format;

    Download(Api api, Question question, RowFormat format) {
        this.api = api;
        this.question = question.with("format", format.extension());
        this.format = format;
    }

    /** Of every row of the key or rollup with these fields. */
    public static Download ofKey(Api api, List<String> fields, RowFormat format) {
        return new Download(api, Question.about(List.of()).with("key", String.join(",", fields)), format);
    }

    /** The rows then show nothing of how far the cluster has come since their minute. */
    public Download asPublished() {
        return new Download(api, question.with("as_published", true), format);
    }

    Download since(@Nullable String start) {
        return new Download(api, question.with("since", start), format);
    }

    /** False between the releases of an hourly or daily rollup. */
    boolean hasValuesAt(Instant minute) {
        return api.read(largestAt(minute)).status() != 400;
    }

    void copy(@Nullable String minute, OutputStream out) throws IOException {
        String name = Api.encode(Objects.requireNonNullElse(minute, "latest"));
        api.copy(question.with("with_minute", true).at("/v1/releases/" + name + "/counts"), out);
    }

    /** The listed row with the largest count, if there is one. */
    public Optional<JsonNode> largestRow(Instant minute) {
        return api.read(largestAt(minute))
                .require()
                .required("rows")
                .valueStream()
                .findFirst();
    }

    private String largestAt(Instant minute) {
        return question.with("format", "json")
                .with("minute", minute)
                .with("n", 1)
                .at("/v1/top");
    }

    /** Returns the file, which is named after the minute. */
    public Path saveIn(Path folder, Instant minute) throws IOException {
        Path file = folder.resolve(FILE_NAME.format(minute) + "." + format.extension());
        WholeFile.write(file, out -> copy(minute.toString(), out));
        return file;
    }
}
