package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.server.config.Role;
import hushcount.server.read.format.RowFormat;
import hushcount.server.store.Directories;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        header = "Write whole releases as NDJSON, CSV or Parquet.",
        description = "A release holds every listed key's row. A file appears only once it is complete. Needs an"
                + " analyst token.",
        footer = {
            "",
            "Examples:",
            "  hushcount export region=US --out latest.csv",
            "  hushcount export --from 2026-03-06T00:00:00Z --follow --format parquet --out releases"
        },
        sortOptions = false)
public final class ExportCommand implements Callable<Integer> {
    private static final DateTimeFormatter FILE_NAME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HHmm'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    @Option(names = "--minute", paramLabel = "MINUTE", description = GetCommand.MINUTE)
    @Nullable
    String minute;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Write every release from this time, each to a file in the folder --out.")
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", description = "The last release of the range (default: the latest).")
    @Nullable
    Instant to;

    @Option(names = "--follow", description = "Wait for new releases and write them too, until --to or Ctrl-C.")
    boolean follow;

    @Option(
            names = "--out",
            paramLabel = "PATH",
            description = "The file, or for a range the folder (default: standard output).")
    @Nullable
    Path out;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "ndjson, json, csv or parquet (default: the ending of --out, else ndjson).")
    @Nullable
    RowFormat format;

    @Mixin
    KeyChoice keys = new KeyChoice();

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        Api api = connection.api(Role.ANALYST);
        if (from != null || follow) {
            exportRange(api);
        } else if (to != null) {
            throw new Failure("--to needs --from");
        } else if (out == null) {
            // Unlike System.out, this reports a full disk.
            api.copy(path(minute), new FileOutputStream(FileDescriptor.out));
        } else {
            save(api, path(minute), out);
        }
        return 0;
    }

    private void exportRange(Api api) throws IOException {
        if (minute != null || out == null) {
            throw new Failure("a range needs the folder --out, and takes no --minute");
        }
        Path folder = Files.createDirectories(out);
        Instant first = from == null ? ReleaseWalk.latest(api) : from.truncatedTo(ChronoUnit.MINUTES);
        ReleaseWalk walk = new ReleaseWalk(api, first, release -> {
            Path file = folder.resolve(FILE_NAME.format(release) + "." + format().extension());
            save(api, path(release.toString()), file);
            System.out.println(file);
        });
        if (follow) {
            walk.follow(Objects.requireNonNullElse(to, Instant.MAX));
        } else {
            Instant latest = ReleaseWalk.latest(api);
            if (to != null && to.truncatedTo(ChronoUnit.MINUTES).isAfter(latest)) {
                throw new Failure(
                        "the latest release is " + latest + ", before --to. Add --follow to wait for the rest.");
            }
            walk.through(Objects.requireNonNullElse(to, latest));
        }
        if (walk.written() == 0) {
            throw new Failure("no minute of that range is published");
        }
    }

    private String path(@Nullable String release) {
        String name = Api.encode(Objects.requireNonNullElse(release, "latest"));
        return keys.question().with("format", format().extension()).at("/v1/releases/" + name + "/counts");
    }

    private RowFormat format() {
        String name = String.valueOf(out).toLowerCase(Locale.ROOT);
        return format != null
                ? format
                : Arrays.stream(RowFormat.values())
                        .filter(known -> name.endsWith("." + known.extension()))
                        .findAny()
                        .orElse(RowFormat.NDJSON);
    }

    private static void save(Api api, String path, Path file) throws IOException {
        // Renaming onto a device or a link would replace it.
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new Failure(file + " is not a plain file. Name one, or leave out --out to write to standard output.");
        }
        Path draft = file.resolveSibling(
                "." + file.getFileName() + "." + ProcessHandle.current().pid() + ".part");
        Files.createDirectories(draft.toAbsolutePath().resolveSibling("."));
        try {
            try (OutputStream body = Files.newOutputStream(draft)) {
                api.copy(path, body);
            }
            Directories.sync(draft);
            Directories.move(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
