package hushcount.cli;

import static hushcount.cli.Markdown.code;
import static hushcount.cli.Markdown.prose;
import static java.util.stream.Collectors.joining;

import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.UsageMessageSpec;

/** An index of the commands in Markdown, with the first sentence of each one's help. Options are left to {@code --help}. */
final class CommandsPage {
    private CommandsPage() {}

    static String index() {
        return runnableCommands(Main.commandLine(new String[0]).getCommandSpec())
                .map(command -> "- %s: %s\n".formatted(code(name(command)), prose(purpose(command))))
                .collect(joining());
    }

    private static Stream<CommandSpec> runnableCommands(CommandSpec parent) {
        return parent.subcommands().values().stream()
                .map(CommandLine::getCommandSpec)
                .filter(command -> !command.usageMessage().hidden())
                .flatMap(command -> command.subcommands().isEmpty() ? Stream.of(command) : runnableCommands(command));
    }

    private static String name(CommandSpec command) {
        return command.qualifiedName().substring("hushcount ".length());
    }

    private static String purpose(CommandSpec command) {
        UsageMessageSpec help = command.usageMessage();
        String[] lines = help.header().length > 0 ? help.header() : help.description();
        // Picocli takes a command's texts as format strings.
        return String.join(" ", lines).replace("%n", " ").replace("%%", "%").split("(?<=\\.)\\s", 2)[0];
    }
}
