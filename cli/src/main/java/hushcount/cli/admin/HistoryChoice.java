package hushcount.cli.admin;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of the commands that restore. */
final class HistoryChoice {
    @Option(
            names = "--history",
            paramLabel = "ID",
            split = ",",
            description =
                    "Which to restore of a day that several clusters have put into the store. A restore without it lists them.")
    List<String> ids = new ArrayList<>();
}
