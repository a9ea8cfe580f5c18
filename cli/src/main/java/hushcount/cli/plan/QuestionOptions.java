package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.cli.send.FileSource;
import hushcount.cli.send.Row;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CatalogueInput;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.catalogue.CheckedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The questions that {@code plan} is asked, and the keys that real events have in their rollups. */
final class QuestionOptions {
    private static final double MOST_UNCATALOGUED = 0.02;

    @Option(
            names = "--ask",
            required = true,
            paramLabel = "ROLLUP:EVENTS:DAYS:ERROR",
            converter = Question.Converter.class,
            description =
                    "Such as artist:20k:7d:10%%, for the week of an artist with 20,000 events a day, to within 10%%. Give one for each rollup.")
    List<Question> questions = new ArrayList<>();

    @Option(
            names = "--catalogue",
            paramLabel = "FILE",
            description = "With FILE, the catalogue that the rollups' fields come from.")
    @Nullable
    Path catalogue;

    @Option(names = "--measure-only", description = "Keep the shares and caps, and only measure anew what they keep.")
    boolean measureOnly;

    private long events;
    private long uncatalogued;

    RollupKeys keysIn(Parameters given) {
        List<KeySpec> rollups = questions.stream()
                .map(question -> given.keys().get(question.keyIndexIn(given)))
                .toList();
        if (rollups.stream().distinct().count() < rollups.size()) {
            throw Failure.misuse("give one --ask for each rollup: its hardest question");
        }
        return new RollupKeys(rollups);
    }

    int tablesIn(Parameters given) {
        return (int) questions.stream()
                .filter(question -> question.isEstimatedIn(given))
                .count();
    }

    /** For rows that hold {@link Parameters#fields}. */
    EventSample.Keys ofRows(Parameters given) throws IOException {
        RollupKeys keys = keysIn(given);
        if (catalogue == null
                && keys.rollups().stream()
                        .anyMatch(rollup -> !rollup.rule().fromCatalogue().isEmpty())) {
            throw Failure.misuse("a rollup from the catalogue needs --catalogue");
        }
        Catalogue credits = catalogue == null
                ? Catalogue.EMPTY
                : read(catalogue, given.keys().getFirst().fields());
        keys.rollups().stream()
                .flatMap(rollup -> rollup.rule().fromCatalogue().stream())
                .filter(column -> !credits.columns().contains(column))
                .findFirst()
                .ifPresent(column -> {
                    throw new Failure(catalogue + " has no column " + column + ", which a rollup needs");
                });
        List<String> fields = given.fields();
        return row -> {
            UnaryOperator<String> own =
                    field -> fields.contains(field) ? row.value(Row.FIRST_FIELD + fields.indexOf(field)) : "";
            List<UnaryOperator<String>> records = credits.rowsOf(own.apply(credits.field())).stream()
                    .<UnaryOperator<String>>map(
                            record -> field -> credits.columns().contains(field) ? record.get(field) : own.apply(field))
                    .toList();
            events++;
            uncatalogued += catalogue != null && records.isEmpty() ? 1 : 0;
            LongStream.Builder found = LongStream.builder();
            keys.forEach(records.isEmpty() ? List.of(own) : records, found);
            return found.build().toArray();
        };
    }

    /** Once the rows have been read. Events that count in no rollup make their listeners look lighter than they are. */
    Optional<String> catalogueWarning() {
        double share = (double) uncatalogued / Math.max(1, events);
        return Optional.of(
                        "The catalogue lacks the tracks of %s of the events. With a fuller one, these caps would be too small."
                                .formatted(Report.percent(share)))
                .filter(_ -> share > MOST_UNCATALOGUED);
    }

    /** As a cluster would store it. The file stays mapped after it is deleted. */
    private static Catalogue read(Path source, List<String> mainKey) throws IOException {
        List<String> details = Catalogue.DETAILS.stream()
                .filter(detail -> !mainKey.contains(detail))
                .toList();
        Path file = Files.createTempFile("hushcount-", ".catalogue");
        try {
            try (InputStream in = new FileSource(source).open();
                    CatalogueWriter writer = new CatalogueWriter(file, mainKey.getFirst())) {
                // A plan hides no record, so no date is still to come.
                new CatalogueInput(
                                mainKey.getFirst(), details, Map.of(), Map.of(), null, false, Set.of(), LocalDate.MAX)
                        .copy(in, writer)
                        .forEach(System.err::println);
                writer.finish();
            }
            CheckedFile content = CheckedFile.open(file, () -> {});
            return Catalogue.of(content.id(), _ -> Optional.of(content)).orElseThrow();
        } catch (Refusal e) {
            throw new Failure(source + ": " + e.getMessage());
        } finally {
            Files.delete(file);
        }
    }
}
