package hushcount.cli.e2e.labels;

import hushcount.cli.e2e.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The two files of one day's report. */
record WrittenReport(String csv, String page) {
    static WrittenReport of(Cli cli, String subject, String day, String zone) throws IOException {
        List<Path> files = cli.run("report", subject, "--from", day, "--to", day, "--zone", zone)
                .ok()
                .lines()
                .sorted()
                .map(cli.workDir()::resolve)
                .toList();
        return new WrittenReport(Files.readString(files.getFirst()), Files.readString(files.getLast()));
    }
}
