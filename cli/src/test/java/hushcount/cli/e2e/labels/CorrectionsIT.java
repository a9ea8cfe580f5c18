package hushcount.cli.e2e.labels;

import static hushcount.cli.e2e.labels.LabelService.BY_TRACK;
import static hushcount.cli.e2e.labels.LabelService.column;
import static hushcount.cli.e2e.labels.LabelService.fromCatalogue;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What the catalogue's ids, corrections and removal do to the embargo and to sums. */
class CorrectionsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void noChangeOfTheCatalogueLiftsTheEmbargo() throws IOException {
        String records = """
                track,artist,album,album_id,released
                t1,%1$s,Lead,al1,2026-02-01
                t1,%1$s,Secret,al2,2026-04-01
                t2,%1$s,Surprise,al3,%2$s
                """;
        try (LabelService service =
                new LabelService(work, BY_TRACK + fromCatalogue("album") + fromCatalogue("album", "artist"))) {
            Api analyst = service.api(Role.ANALYST);
            service.store(records.formatted("Zoey", "2026-03-06"));
            service.advanceTo("06T05:00");
            service.play(50, "t1", "t2");
            service.store(records.formatted("Zoe", "2026-04-06"));
            service.advanceTo("06T06:00");

            assertThat(service.read("album", "top?key=album,artist")).containsExactly("Lead");
            assertThat(analyst.read("/v1/counts?album_id=al3").body()).doesNotContain("Surprise");
            service.cli(Role.OPERATOR).run("admin", "catalogue", "remove").ok();
            assertThat(service.read("album", "top?key=album")).containsExactly("Lead");
            assertThat(analyst.read("/v1/counts?album=Secret&album_id=al2").status())
                    .isEqualTo(404);
            service.cli(Role.OPERATOR)
                    .run("admin", "catalogue", "remove", "--forget")
                    .ok();
            assertThat(service.read("album", "top?key=album")).isEmpty();
            assertThat(analyst.read("/v1/counts?album=Secret&album_id=al2").status())
                    .isEqualTo(400);
            assertThat(column("album", service.api(Role.OPERATOR).read("/v1/top?key=album")))
                    .hasSize(3);
        }
    }

    @Test
    void noRankingAddsUpKeysThatShareATrack() throws IOException {
        try (LabelService service =
                new LabelService(work, fromCatalogue("artist_id", "region") + fromCatalogue("album"))) {
            service.store("""
                    track,artist,artist_id,album,album_id
                    duet,Ada; Bo,a1; b1,Low Tide,plain
                    duet,Ada; Bo,a1; b1,Low Tide,deluxe
                    solo,Cy,,Noon,noon
                    """);
            service.advanceTo("06T05:00");
            service.play(50, "duet", "solo");
            service.advanceTo("06T06:00");

            assertThat(service.api(Role.ANALYST)
                            .read("/v1/top?key=artist_id,region&group_by=region")
                            .body())
                    .contains("must name artist_id");
            assertThat(service.read("artist_id", "top?key=artist_id,region"))
                    .containsExactlyInAnyOrder("a1", "b1", "Cy");
            assertThat(service.read("count", "top?key=album&group_by=album")).containsExactly("null", "50");
            assertThat(service.read("change", "risers?key=album&group_by=album&since=2h"))
                    .containsExactly("null", "50");
        }
    }

    @Test
    void tracksNeverStandInForListeners() throws IOException {
        try (LabelService service = new LabelService(work, BY_TRACK + fromCatalogue("artist") + "per_key = 1\n")) {
            for (String spellingAndTime : List.of("Zoey 06T05:00", "Zoe 07T05:00")) {
                String[] parts = spellingAndTime.split(" ", 2);
                service.store("track,artist\nt1,%1$s\nt2,%1$s\n".formatted(parts[0]));
                service.advanceTo(parts[1]);
                service.play(100, "t1", "t2");
            }
            service.advanceTo("07T06:00");

            assertThat(service.read("count", "counts?artist=Zoe&since=2026-03-06"))
                    .containsExactly("100");
            assertThat(service.read("change", "counts?artist=Zoe&since=2026-03-06"))
                    .containsExactly("null");
        }
    }

    @Test
    void aComparisonFindsTheTrackWhereTheRegionComesFirst() throws IOException {
        try (LabelService service = new LabelService(work, "key = [\"region\", \"track\"]\n")) {
            service.store("track,artist\nt1,Ada\nt2,Bo\n");
            service.play(77, "t2");
            service.advanceTo("05T22:10");

            assertThat(service.cli(Role.ANALYST)
                            .run("get", "region=US", "track=t1", "--with", "t2", "--per", "1h", "--format", "csv")
                            .ok())
                    .contains(",t2,77,");
        }
    }
}
