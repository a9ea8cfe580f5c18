package hushcount.bench.speed;

import hushcount.cli.api.Connection;
import hushcount.generator.load.Tally;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Checks a running cluster's counts against the files of 'hushcount generate --tally'. Give every"
                + " producer's file, once the run's last minute is published.")
public final class TallyCheck implements Callable<Integer> {
    private static final int MOST_MINUTES = 24;

    @Parameters(arity = "1..*", paramLabel = "TALLY")
    private List<Path> files = new ArrayList<>();

    @Mixin
    private Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        List<Tally.Row> tally = new ArrayList<>();
        for (Path file : files) {
            tally.addAll(Tally.read(file));
        }
        List<Instant> all =
                tally.stream().map(Tally.Row::minute).distinct().sorted().toList();
        int checked = Math.min(MOST_MINUTES, all.size());
        List<Instant> spread = IntStream.rangeClosed(1, checked)
                .mapToObj(n -> all.get(n * all.size() / checked - 1))
                .toList();
        CountCheck.run(connection.api(Role.ANALYST), tally, spread)
                .put("minutes", checked)
                .print();
        return ExitCode.OK;
    }
}
