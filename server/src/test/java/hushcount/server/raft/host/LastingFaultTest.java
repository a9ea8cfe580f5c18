package hushcount.server.raft.host;

import hushcount.fixtures.Lengthy;
import hushcount.server.raft.host.LastingFault.Beside;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every {@link LastingFault}, on a leader and on a follower of a group under load. */
@Lengthy
class LastingFaultTest {
    @TempDir
    Path root;

    static Stream<Arguments> cases() {
        return Stream.of(LastingFault.values())
                .flatMap(fault -> Stream.of(Beside.values())
                        .flatMap(beside -> Stream.of(true, false).map(leads -> Arguments.of(fault, beside, leads))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theGroupGoesOn(LastingFault fault, Beside beside, boolean victimLeads) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
                var writers = new Writers(group)) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            writers.start();
            String leader = group.leader();
            String victim = victimLeads ? leader : group.others(leader).getFirst();

            fault.strike(group, beside, victim, group.others(victim).getFirst(), "d");

            writers.stop();
            group.assertNothingLost();
        }
    }
}
