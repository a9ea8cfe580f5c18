package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A file of keys, where the artist is both a rollup's field and the stored catalogue's column. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KeyFileIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final String SETTINGS = """
            privacy.epsilon = 1e7
            rollups = [
              {key = ["artist", "region"], share = 0.1},
              {key = ["region"], share = 0.1},
              {key = ["track", "artist"], share = 0.1},
              {key = ["track", "region", "type"], share = 0.1},
            ]
            """;

    private LocalCluster cluster;
    private Path work;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        work = dir;
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        run("admin catalogue store input.csv", "track,artist,label\nAda1,Ada,H\nBo1,Bo,K\nCy1,Cy,H\n")
                .ok();
        run(
                        "send input.csv",
                        "event_id,user,time,track,artist,region,type\n" + plays("Ada", 100) + plays("Bo", 200)
                                + plays("Cy", 500))
                .ok();
        cluster.setClock(START.plusSeconds(60));
        cluster.awaitPublished(START);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aFieldOfTheKeyIsNeededThoughTheCatalogueHasItsColumn() throws IOException {
        String sum = "get --catalogue input.csv --key artist,region --sum --format json";

        assertThat(run(sum, "artist,region\nAda,US\nBo,US\n")
                        .json()
                        .at("/sum/count")
                        .asInt())
                .isEqualTo(300);
        run(sum, "artist,region\nAda,US\n,US\nBo,US\n").failsWith("line 3", "artist");
        run(sum, "Artist Name,region\nAda,US\nBo,US\n").failsWith("has no column", "artist");
    }

    @Test
    void aLabelThatTheFileLacksComesFromTheCatalogue() throws IOException {
        Cli.Run run = run(
                "get --catalogue input.csv --group-by artist --format json",
                "track,region,artist\nAda1,US,\nBo1,US,Own\n");

        assertThat(run.json().get("rows"))
                .extracting(row -> row.get("artist").asString() + " " + row.get("count"))
                .containsExactly("Ada 100", "Own 200");
    }

    @Test
    void aLabelThatWouldMakeAnotherKeyIsRefused() throws IOException {
        String file = "region,track\nUS,mine\n";

        run("get --catalogue input.csv --key region --group-by track", file).failsWith("--key region,track", "--field");
        assertThat(run("get --catalogue input.csv --key region --group-by kind --field kind=track --format json", file)
                        .json()
                        .at("/rows/0/count")
                        .asInt())
                .isEqualTo(800);
    }

    @Test
    void soIsOneThatWouldNarrowAnArtistToSomeTracksOrPickARollupUnasked() throws IOException {
        String roster = "artist,region,label\nAda,US,H\nBo,US,H\n";
        String artists = "get --catalogue input.csv --key artist,region --format json --group-by ";

        run(artists + "label", roster).failsWith("--key artist,region,label", "--field");
        assertThat(run(artists + "kind --field kind=label", roster)
                        .json()
                        .at("/rows/0/count")
                        .asInt())
                .isEqualTo(300);
        run("get --catalogue input.csv --key artist --group-by region", roster).failsWith("--key artist,region");
        run("get --catalogue input.csv --group-by type", "track,region,type\nAda1,US,single\n")
                .failsWith("--key track,region,type");
    }

    @Test
    void joinedArtistsBesideTheirTrackAreOneNameOnlyIfThatIsSaid() throws IOException {
        String file = "track,artist\nDuet,Ada; Bo\n";

        run("get --catalogue input.csv --key track,artist", file).failsWith("Ada; Bo", "--field artist=artist");
        run("get --catalogue input.csv --key track,artist --field artist=artist", file)
                .ok();
    }

    @Test
    void aTracksJoinedArtistsAreNotTakenForOneKey() throws IOException {
        String sum = "get --catalogue input.csv --key artist,region --sum --format json";

        run(sum, "track,region,artist\nDuet,US,Ada; Bo\n").failsWith("Ada; Bo", "a record for each");
        assertThat(run(sum, "track,region,artist\nAda1,US,Ada\nAda2,US,Ada\n")
                        .json()
                        .at("/sum/count")
                        .asInt())
                .isEqualTo(100);
        run(sum, "region,artist\nUS,Ada; Bo\n").ok();
    }

    @Test
    void parquetIsReadAsEventsAsKeysAndAsTheCatalogue() throws Exception {
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("""
                    copy (select 'e' as event_id, artist || '0' as "user", timestamptz '%s' as "time", artist || '1' as track,
                                 artist, 'US' as region, 'play' as type, [label] as label
                          from (values ('Ada', 'H'), ('Bo', 'K'), ('Cy', 'H')) t(artist, label)) to '%s'
                    """.formatted(START, work.resolve("plays.parquet")));
        }

        assertThat(run("send plays.parquet --json", "").json().get("duplicate").asInt())
                .isEqualTo(3);
        assertThat(run("admin catalogue store plays.parquet", "").ok()).contains("3 records", "artist, label");
        assertThat(run("get --catalogue plays.parquet --sum --format json", "")
                        .json()
                        .at("/sum/count")
                        .asInt())
                .isEqualTo(800);
    }

    private Cli.Run run(String command, String input) throws IOException {
        Files.writeString(work.resolve("input.csv"), input);
        return Cli.in(work).run((Object[]) (command + " --dir cluster").split(" "));
    }

    private static String plays(String artist, int listeners) {
        return IntStream.range(0, listeners)
                .mapToObj(n -> "e,%1$s%2$d,%3$s,%1$s1,%1$s,US,play\n".formatted(artist, n, START))
                .collect(Collectors.joining());
    }
}
