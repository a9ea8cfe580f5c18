package hushcount.cli.e2e;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class StatusWaitIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void itFailsRightAfterANodeHasStopped() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, Instant.parse("2026-03-05T12:00:00Z"))) {
            drill.run("status", "--wait", "100s").ok();
            String leader = drill.api(Role.OPERATOR).status().controller();
            LocalNode follower = drill.node(leader.equals("n3") ? "n2" : "n3");

            follower.stop();
            drill.run("status", "--wait", "1s").failsWith("did not settle");
        }
    }

    @Test
    void itGoesOnFromANodeThatCannotAnswer() throws Exception {
        HttpServer removed = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        removed.createContext("/", exchange -> {
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
        });
        removed.start();
        try (Drill drill = new Drill(work, 1, Drill.EXACT, Instant.parse("2026-03-05T12:00:00Z"))) {
            String urls = "http://127.0.0.1:" + removed.getAddress().getPort() + ","
                    + drill.node("n1").url();
            Cli.in(work)
                    .with("HUSHCOUNT_TOKEN", drill.cluster.token(Role.OPERATOR))
                    .run("status", "--wait", "60s", "--url", urls)
                    .ok();
        } finally {
            removed.stop(0);
        }
    }
}
