package hushcount.cli.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Which of the listed keys a command is about. */
final class KeyChoice {
    @Parameters(
            paramLabel = "FIELD=VALUE",
            arity = "0..*",
            description = "Only keys with these values, such as region=US, or label=Harbour from the stored catalogue.")
    List<String> filters = List.of();

    @Option(
            names = "--key",
            paramLabel = "FIELDS",
            description = "A rollup in place of the main key, such as track or track,type.")
    @Nullable
    String key;

    @Option(
            names = "--search",
            paramLabel = "TEXT",
            description =
                    "Only keys with all of these words in their fields, title, artist, album or label, whatever the case and accents.")
    @Nullable
    String search;

    Question question() {
        return Question.about(filters).with("key", key).with("search", search);
    }
}
