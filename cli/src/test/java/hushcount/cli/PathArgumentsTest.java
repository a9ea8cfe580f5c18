package hushcount.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.LocalPaths;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** No command takes an address for a local path. The command lines are only parsed, never run. */
class PathArgumentsTest {
    private static final String ADDRESS = "s3://backups/counts";

    @Test
    void everyArgumentThatNamesAFileOrFolderRefusesAnAddress() {
        List<List<String>> lines = linesWithAnAddress(Main.commandLine(new String[0]), List.of());

        assertThat(lines).contains(List.of("admin", "config", "apply", ADDRESS), List.of("export", "--out", ADDRESS));
        for (List<String> line : lines) {
            String[] args = line.toArray(String[]::new);
            assertThatThrownBy(() -> Main.commandLine(args).parseArgs(args), "%s", line)
                    .isInstanceOfSatisfying(
                            ParameterException.class,
                            misuse -> assertThat(Main.describe(misuse))
                                    .as("%s", line)
                                    .contains("is an address"));
        }
    }

    private static List<List<String>> linesWithAnAddress(CommandLine command, List<String> words) {
        List<List<String>> lines = new ArrayList<>();
        for (ArgSpec argument : command.getCommandSpec().args()) {
            if (List.of(argument.auxiliaryTypes()).contains(Path.class)
                    || argument.paramLabel().matches(".*(FILE|DIR|FOLDER|PATH).*")) {
                lines.add(
                        argument instanceof OptionSpec option
                                ? followedBy(words, option.longestName(), ADDRESS)
                                : followedBy(words, ADDRESS));
            }
        }
        command.getSubcommands()
                .forEach((name, inner) -> lines.addAll(linesWithAnAddress(inner, followedBy(words, name))));
        return lines;
    }

    private static List<String> followedBy(List<String> words, String... more) {
        return Stream.concat(words.stream(), Stream.of(more)).toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "gs://bucket",
                "S3A://bucket/x",
                "https://example.com/plays.csv",
                "file:///var/backups",
                "hdfs:/backups",
                "10.0.0.7:/exports",
                "ops@vault.example.com:backups",
                "C:\\backups",
                "\\\\server\\share"
            })
    void otherFormsOfAddressAreRefused(String text) {
        assertThatThrownBy(() -> LocalPaths.parse(text)).hasMessageContaining("is an address");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "./s3:/backups", "2026-03-06T05:00:00Z/x.csv", "/mnt/a:/b", "top@US.csv", "~x"})
    void localNamesMayHaveColons(String text) {
        assertThat(LocalPaths.parse(text)).isEqualTo(Path.of(text));
    }

    @Test
    void aTildeIsTheHomeFolderAndAnEmptyPathIsNone() {
        assertThat(LocalPaths.parse("~/prod")).isEqualTo(Path.of(System.getProperty("user.home"), "prod"));
        assertThatThrownBy(() -> LocalPaths.parse("")).hasMessageContaining("empty");
    }
}
