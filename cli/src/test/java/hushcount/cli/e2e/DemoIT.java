package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.FreePorts;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class DemoIT {
    @Test
    void showsMovingCountsAndLeavesNothingBehind(@TempDir Path work) throws IOException {
        List<ProcessHandle> nodesAndJanitor;
        List<ProcessHandle> nodes;
        Path dir;
        try (Cli.Run demo = Cli.in(work).start("demo", "--port", FreePorts.find(3))) {
            demo.await(() ->
                    demo.out().lines().filter(line -> line.contains("top: ")).count() >= 2);
            nodesAndJanitor = demo.process().children().toList();
            nodes = nodesAndJanitor.stream().filter(child -> !isJanitor(child)).toList();
            Matcher printed = Pattern.compile("Dashboard: (\\S+)/#token=(\\S+).*?--dir (\\S+)", Pattern.DOTALL)
                    .matcher(demo.out());
            assertThat(printed.find()).isTrue();
            dir = Path.of(printed.group(3));

            Api analyst = new Api(Api.httpClient(null), List.of(URI.create(printed.group(1))), printed.group(2));
            assertThat(analyst.get("/").body()).containsIgnoringCase("<html");
            assertThat(analyst.read("/v1/privacy").require().required("epsilon").asDouble())
                    .isEqualTo(2);
            assertThat(analyst.read("/v1/top?key=track").require().required("rows"))
                    .isNotEmpty();
        }
        assertThat(nodesAndJanitor).hasSize(4);
        assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);
        Eventually.await(
                "the janitor to end",
                Cli.PATIENCE,
                () -> nodesAndJanitor.stream().noneMatch(ProcessHandle::isAlive));
        assertThat(dir).doesNotExist();
    }

    /** By an option that comes before the class path, since the JDK reads only the start of a long command line. */
    private static boolean isJanitor(ProcessHandle process) {
        return process.info().commandLine().orElseThrow().contains(" -Xmx32m ");
    }
}
