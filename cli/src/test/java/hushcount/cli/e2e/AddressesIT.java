package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Lengthy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A node that listens on more than the address that it was given, and serves HTTP under another name. */
@Lengthy
class AddressesIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void httpUsesTheOperatorsCertificateAndProducersStillTheClusters() throws Exception {
        Cli cli = Cli.in(work).with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
        int port = FreePorts.find(1);
        cli.run("init", "--dir", "prod", "--tls", "--test-clock", START, "--hosts", "127.0.0.1:" + port)
                .ok();
        Path tls = work.resolve("prod/nodes/n1/tls");
        String request = "openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=counts"
                + " -addext subjectAltName=IP:127.0.0.2 -keyout http.key -out http.pem";
        assertThat(new ProcessBuilder(request.split(" "))
                        .directory(tls.toFile())
                        .start()
                        .waitFor())
                .isZero();
        Files.writeString(
                work.resolve("both.pem"),
                Files.readString(tls.resolve("http.pem")) + Files.readString(tls.resolve("ca.pem")));
        Files.writeString(work.resolve("plays.ndjson"), Play.ndjson(Play.crowd(10, "hit", "US", START)));
        String url = "https://127.0.0.2:" + port;

        try (Cli.Run _ = cli.start("node", "--dir", "prod/nodes/n1", "--bind", "0.0.0.0")) {
            cli.run("status", "--wait", "100s", "--dir", "prod", "--url", url, "--ca", tls.resolve("http.pem"))
                    .ok();
            cli.run("status", "--dir", "prod", "--url", url).failsWith("cannot trust");
            assertThat(cli.run("send", "plays.ndjson", "--json", "--dir", "prod", "--url", url, "--ca", "both.pem")
                            .json()
                            .required("counted")
                            .asInt())
                    .isEqualTo(10);
        }
    }
}
