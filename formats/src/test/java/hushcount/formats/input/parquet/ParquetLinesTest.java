package hushcount.formats.input.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.formats.input.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB writes most of the files. Those among the resources have three rows from pandas, or one from Spark in New York's zone. */
class ParquetLinesTest {
    private static final String MANY_ROWS = """
            select 'e' || i as id, case when i % 7 > 0 then i % 50 end as track,
                   case when i % 5 > 0 then [case when j <> 1 then 'é"' || j end for j in range(i % 4)] end as artist,
                   case when i % 3 > 0 then {'country': case when i % 2 = 0 then 'US' end, 'n': [[i], []]} end as context
            from range(5000) t(i)""";

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamptz '2026-03-06 05:00:07.123456+01'|"2026-03-06T04:00:07.123456000Z"
            timestamp_s '2026-03-06 05:00:07'|"2026-03-06T05:00:07.000"
            timestamp_ms '2026-03-06 05:00:07.123'|"2026-03-06T05:00:07.123"
            timestamp '1969-12-31 23:59:59.5'|"1969-12-31T23:59:59.500"
            timestamp_ns '2026-03-06 05:00:07.123456789'|"2026-03-06T05:00:07.123456789"
            date '1985-10-26'|"1985-10-26"
            (-5)::tinyint|-5
            9007199254740993::bigint|9007199254740993
            4294967295::uinteger|4294967295
            18446744073709551615::ubigint|18446744073709551615
            770::decimal(9, 2)|770
            123456789012345678901234567890::decimal(38, 0)|123456789012345678901234567890
            1.5::decimal(18, 3)|1.5
            77::double|77
            9007199254740993::double|9.007199254740992E15
            16777217::float|1.6777216E7
            'nan'::double|null
            null::varchar|null
            true|true
            'c2f1a0de-0000-4000-8000-00000000002a'::uuid|"c2f1a0de-0000-4000-8000-00000000002a"
            'abc'::blob|"abc"
            unhex('ff')|{"base64":"/w=="}
            map {'a': 1, 'b': null}|{"a":1,"b":null}
            [{'id': 1}, null]|[{"id":1},null]
            """)
    void eachTypeHasItsValue(String sql, String json) throws Exception {
        assertThat(lines(written("select " + sql + " as x", "format parquet"))).containsExactly("{\"x\":" + json + "}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "zstd, parquet_version v2"})
    void severalRowGroupsReadAsTheirWritersOwnJson(String codec) throws Exception {
        List<String> expected = Files.readAllLines(written(MANY_ROWS, "format json"));

        assertThat(lines(written(MANY_ROWS, "format parquet, row_group_size 2048, compression " + codec)))
                .hasSize(5000)
                .map(Json.MAPPER::readTree)
                .isEqualTo(expected.stream().map(Json.MAPPER::readTree).toList());
    }

    @ParameterizedTest
    @CsvSource({"pandas,Z", "pandas-int96,''"})
    void pandasIdsStayIntegersBesideAGap(String name, String zone) throws Exception {
        assertThat(lines(resource(name), "track", "time", "artist"))
                .map(line -> line.replace("\"time\":\"2026-03-06T05:00:07.123456789" + zone + "\",", ""))
                .containsExactly(
                        "{\"track\":77,\"artist\":[\"Ada\",\"Bo\"]}",
                        "{\"track\":null,\"artist\":[]}",
                        "{\"track\":78,\"artist\":null}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"spark", "spark-legacy-lz4"})
    void sparksOldTimestampsAreInUtc(String name) throws Exception {
        assertThat(lines(resource(name))).containsExactly("""
                {"event_id":"e1","user":42,"track":77,"context":{"country":"US"},\
                "time":"2026-03-06T05:00:07.123456000Z","artist":["Ada",null,"Bo"],"tags":{"k":"v"}}""");
    }

    @Test
    void onlyTheNamedColumnsAreReadUnlessOneIsMissing() throws Exception {
        assertThat(lines(resource("spark"), "user", "context.country"))
                .containsExactly("{\"user\":42,\"context\":{\"country\":\"US\"}}");
        assertThat(lines(resource("spark"), "user", "region").getFirst()).contains("event_id");
    }

    @Test
    void whatCannotBeReadIsNamed() throws Exception {
        Path file = written("select 1 as x", "format parquet, compression brotli");
        assertThatThrownBy(() -> lines(file)).hasMessageContaining("BROTLI");

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 50));
        assertThat(ParquetLines.isParquet(file)).isTrue();
        assertThatThrownBy(() -> lines(file)).hasMessageContaining("cut short");

        assertThat(ParquetLines.isParquet(Files.writeString(file, "PAR1,user\n")))
                .isFalse();
    }

    @Test
    void aFileWithoutRowsHasNoLines() throws Exception {
        Path file = written("select 1 as x where false", "format parquet");

        assertThat(ParquetLines.isParquet(file)).isTrue();
        assertThat(lines(file)).isEmpty();
    }

    /** The last two files were put together byte by byte, after the format's description. */
    @Test
    void otherWritersHabitsAreReadOrSpoilOnlyTheirColumn() throws IOException {
        assertThat(lines(resource("fastparquet-lz4"))).hasSize(40);
        assertThat(lines(resource("polars-int128"), "track")).hasSize(40).allMatch(line -> line.contains("base64"));
        assertThat(lines(resource("hive-in-berlin"))).containsExactly("{\"time\":\"2026-03-03T21:30:00.000\"}");
        assertThat(lines(resource("empty-page"))).containsExactly("{\"track\":\"a\"}", "{\"track\":\"b\"}");
    }

    @Test
    void damageGivesWholeLinesOrARefusal() throws Exception {
        byte[] sound = Files.readAllBytes(resource("spark"));
        Random random = new Random(67);
        int refusals = 0;
        for (int round = 0; round < 300; round++) {
            byte[] damaged = sound.clone();
            damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            try {
                assertThat(lines(Files.write(dir.resolve("damaged"), damaged)))
                        .allMatch(line -> line.startsWith("{") && line.endsWith("}"));
            } catch (BadInputException refused) {
                refusals++;
            }
        }
        assertThat(refusals).isPositive();
    }

    private Path written(String query, String options) throws SQLException {
        Path file = dir.resolve("written");
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("set autoinstall_known_extensions = false");
            statement.execute("copy (%s) to '%s' (%s)".formatted(query, file, options));
        }
        return file;
    }

    private Path resource(String name) throws IOException {
        try (InputStream in = getClass().getResourceAsStream("/parquet/" + name + ".parquet")) {
            return Files.write(dir.resolve(name), in.readAllBytes());
        }
    }

    private static List<String> lines(Path file, String... names) throws IOException {
        try (InputStream in = ParquetLines.open(file, List.of(names))) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
