package hushcount.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.bucket.Bucket;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file holds its own name. */
class ImportInputTest {
    private static final String FIRST = "lake/plays/dt=2026-03-04/a.parquet";
    private static final String SECOND = "lake/plays/dt=2026-03-05/b.parquet";
    private static final String PATTERN = "lake/plays/dt=*/*.parquet";

    @TempDir
    Path disk;

    private final List<String> names = new ArrayList<>(List.of(FIRST, SECOND));
    private int downloadsToCut;

    @Test
    void aStarStandsForAPartOfOneNameAndMarkersAreNoData() throws IOException {
        Stream.of("_SUCCESS", ".a.parquet.crc", "a.parquet.crc", "_temporary/0/c.parquet", "notes.md")
                .forEach(name -> names.add("lake/plays/dt=2026-03-04/" + name));
        names.addAll(List.of("lake/plays/tracks.csv", "lake/metadata/tracks.csv", "lake/other/_delta_log/0.json"));

        assertThat(read(inBucket(PATTERN))).containsExactly(FIRST, SECOND);
        assertThat(read(onDisk())).containsExactly(FIRST, SECOND);
        assertThat(read(inBucket(FIRST))).containsExactly(FIRST);
        assertThatThrownBy(() -> inBucket("lake/dt=3/*")).hasMessageContaining("no object matches");
    }

    @ParameterizedTest
    @ValueSource(strings = {"HIVE_UNION_SUBDIR_1/c.parquet", "c.parquet/part-0", "000000_0", "c.PARQUET", "hour=3/c.json.gz"})
    void aPartitionIsReadWholeOrNotAtAll(String other) throws IOException {
        names.add("lake/plays/dt=2026-03-05/" + other);

        assertThatThrownBy(() -> inBucket(PATTERN)).hasMessageContainingAll("leaves out", other);
        assertThatThrownBy(this::onDisk).hasMessageContainingAll("leaves out", other);
        assertThat(read(inBucket(PATTERN, other))).containsExactly(FIRST, SECOND);
        assertThat(read(onDisk(other))).containsExactly(FIRST, SECOND);
    }

    @Test
    void aFlatPatternMissesOnlyDeeperFilesOfItsKind() throws IOException {
        names.addAll(List.of("flat/a.csv", "flat/tracks.json"));
        assertThat(read(inBucket("flat/*.csv"))).containsExactly("flat/a.csv");

        names.add("flat/late/b.csv");
        assertThatThrownBy(() -> inBucket("flat/*.csv")).hasMessageContaining("leaves out s3://store/flat/late/b.csv");
    }

    @ParameterizedTest
    @CsvSource({
        "lake/plays/_delta_log/00.json,Delta",
        "lake/plays/.hoodie/hoodie.properties,Hudi",
        "lake/metadata/00001-a.metadata.json,Iceberg",
        "lake/plays/manifest/manifest-list-1,Paimon",
        "lake/plays/dt=2026-03-05/_delta_log/00.json,Delta"
    })
    void aTableThatKeepsDeletedRowsIsRefused(String log, String format) {
        names.add(log);
        assertThatThrownBy(() -> inBucket(PATTERN)).hasMessageContaining(format);
        assertThatThrownBy(() -> inBucket(SECOND)).hasMessageContaining(format);
        assertThatThrownBy(this::onDisk).hasMessageContaining(format);
    }

    @Test
    void aDownloadThatIsCutIsTriedAgain() throws IOException {
        downloadsToCut = 1;
        assertThat(read(inBucket(PATTERN))).containsExactly(FIRST, SECOND);

        downloadsToCut = Integer.MAX_VALUE;
        assertThatThrownBy(() -> read(inBucket(PATTERN))).hasMessageContaining(FIRST);
    }

    @Test
    void anObjectsCopyHasNoNameOnTheDisk() throws IOException {
        inBucket(PATTERN).forEach(copy -> assertThat(copy.file()).doesNotExist());
    }

    private ImportInput inBucket(String pattern, String... leftOut) throws IOException {
        Bucket bucket = (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, given) ->
                        method.getName().equals("list") ? list((String) given[0]) : download((String) given[0]));
        return new ImportInput(List.of("s3://store/" + pattern + "?region=eu-west-1"), List.of(leftOut), _ -> bucket);
    }

    private TreeMap<String, Long> list(String prefix) {
        TreeMap<String, Long> sizes = new TreeMap<>();
        names.stream().filter(name -> name.startsWith(prefix)).forEach(name -> sizes.put(name, (long) name.length()));
        return sizes;
    }

    private InputStream download(String name) {
        return new ByteArrayInputStream(name.getBytes(UTF_8), 0, downloadsToCut-- > 0 ? 5 : name.length());
    }

    private ImportInput onDisk(String... leftOut) throws IOException {
        for (String name : names) {
            Files.createDirectories(disk.resolve(name).getParent());
            Files.writeString(disk.resolve(name), name);
        }
        return new ImportInput(
                List.of(disk.resolve(FIRST).toString(), disk.resolve(SECOND).toString()), List.of(leftOut), null);
    }

    private static List<String> read(ImportInput input) throws IOException {
        List<String> contents = new ArrayList<>();
        input.forEach(source -> {
            try (InputStream in = source.open()) {
                contents.add(new String(in.readAllBytes(), UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return contents;
    }
}
