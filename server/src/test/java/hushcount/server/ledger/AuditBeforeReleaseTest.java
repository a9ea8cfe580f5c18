package hushcount.server.ledger;

import static hushcount.server.ledger.AuditBeforeErasureTest.standIn;
import static hushcount.server.ledger.AuditBeforeErasureTest.withEventsRepeated;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.host.RatisHost;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A minute's only event is logged once, or twice by a faulty leader, and the minute then ends. */
class AuditBeforeReleaseTest {
    private boolean wasReported;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theSealThatAReleaseNeedsIsReportedOnlyIfTheCapsHeld(int timesLogged, @TempDir Path root) throws IOException {
        BareLedgers.Hosts hosts = (directory, peers, copier) ->
                logging(timesLogged, new RatisHost(directory, peers, copier, new PrometheusRegistry()));
        try (var ledgers = new BareLedgers(Environment.SYSTEM, hosts, root, List.of("a"))) {
            ledgers.send(1, new Event(1, 1, Minutes.startMillis(NOON), "x"));
            ledgers.set(ledgers.current().progress().withTestClock(Minutes.startMillis(NOON + 1)));

            BareLedgers.until(() -> {
                wasReported =
                        ledgers.copy("a", 1).orElseThrow().seals().of(NOON).isPresent();
                return wasReported || ledgers.on("a").failedAudit() != null;
            });

            assertThat(wasReported).isEqualTo(timesLogged == 1);
        }
    }

    private static RaftHost logging(int times, RaftHost host) {
        return standIn(RaftHost.class, (_, method, arguments) -> {
            Object answer = method.invoke(host, arguments);
            return answer instanceof Replica replica ? logging(times, replica) : answer;
        });
    }

    private static Replica logging(int times, Replica replica) {
        return standIn(
                Replica.class,
                (_, method, arguments) -> method.getName().equals("propose")
                        ? replica.propose(withEventsRepeated(times, (byte[]) arguments[0]))
                        : method.invoke(replica, arguments));
    }
}
