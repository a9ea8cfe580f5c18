package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.formats.input.CsvHabit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** What a command is told about the program that wrote a CSV file. A group of options extends it, as it can hold no mixin. */
public class CsvOptions {
    @Option(
            names = "--csv",
            paramLabel = "HABIT",
            description =
                    "What a CSV file cannot show: spare-separator (each row ends in one), backslashes (a database's"
                            + " dump), backslash-quotes (Spark), and for ids such as 77.0 restore or as-written. May be repeated.")
    List<String> names = new ArrayList<>();

    public Set<CsvHabit> habits() {
        try {
            return CsvHabit.parse(forQuery().orElse(null));
        } catch (IllegalArgumentException e) {
            throw Failure.misuse("--csv: " + e.getMessage());
        }
    }

    /** As the HTTP interface takes them. */
    public Optional<String> forQuery() {
        return names.isEmpty() ? Optional.empty() : Optional.of(String.join(",", names));
    }
}
