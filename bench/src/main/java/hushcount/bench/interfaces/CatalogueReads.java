package hushcount.bench.interfaces;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Stores a catalogue and times what reads it. An artist has 50 tracks, and a label 20,000. */
record CatalogueReads(Stopwatch watch, LocalCluster cluster, int tracks) {
    private static final int RUNS = 5;

    void time() throws IOException, InterruptedException {
        Path file = write();
        Api operator = cluster.api(Role.OPERATOR);
        watch.time(name("store"), 1, () -> operator.upload("/v1/catalogue", file, Map.of()));
        Files.delete(file);
        time("top_10", "/v1/top");
        time("top_10_of_artist", "/v1/top?artist=Artist+7");
        time("top_10_of_label", "/v1/top?label=Label+0");
        time("top_10_search", "/v1/top?search=itle+77");
        time("top_artists_in_region", "/v1/top?region=SE&group_by=artist");
        time("top_artists", "/v1/top?group_by=artist");
        time("rising_artists_in_region", "/v1/risers?region=SE&group_by=artist&since=1h");
        time("sum_of_artist", "/v1/counts?artist=Artist+7&region=SE");
        time("sum_of_label", "/v1/counts?label=Label+0&region=SE");
        time("hours_of_artist", "/v1/series?artist=Artist+7&region=SE&per=1h");
        time("release_csv", "/v1/releases/latest/counts?format=csv");
    }

    private void time(String what, String path) throws IOException, InterruptedException {
        Api analyst = cluster.api(Role.ANALYST);
        watch.time(name(what), RUNS, () -> analyst.copy(path, OutputStream.nullOutputStream()));
    }

    private String name(String what) {
        return "catalogue_" + tracks + "_" + what;
    }

    private Path write() throws IOException {
        Path file = cluster.directory().resolve("catalogue.csv");
        try (Writer out = Files.newBufferedWriter(file)) {
            out.write("track,title,artist,album,label,released\n");
            for (int track = 0; track < tracks; track++) {
                out.write(Plays.track(track) + ",Title " + track + ",Artist " + track / 50 + ",Album " + track / 10
                        + ",Label " + track / 20_000 + "," + (1970 + track % 50) + "-03-06\n");
            }
        }
        return file;
    }
}
