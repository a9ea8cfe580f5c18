package hushcount.cli;

import static hushcount.cli.Markdown.code;
import static hushcount.cli.Markdown.prose;
import static hushcount.cli.Markdown.table;
import static java.util.stream.Collectors.joining;

import hushcount.cli.api.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Every command's help, as Markdown. */
final class CommandsPage {
    private CommandsPage() {}

    static String commands() {
        return subcommands(Main.commandLine(new String[0]).getCommandSpec(), "##");
    }

    /** Most commands have these, so the manual lists them once. */
    static String connectionOptions() {
        return arguments(CommandSpec.forAnnotatedObject(new Connection()).args());
    }

    private static String subcommands(CommandSpec parent, String level) {
        List<CommandSpec> commands = parent.subcommands().values().stream()
                .map(CommandLine::getCommandSpec)
                .filter(command -> !command.usageMessage().hidden())
                .toList();
        return table(List.of("Command", "Purpose"), commands.stream().map(CommandsPage::indexRow))
                + commands.stream()
                        .map(command -> "\n" + section(command, level))
                        .collect(joining());
    }

    private static List<String> indexRow(CommandSpec command) {
        UsageMessageSpec help = command.usageMessage();
        return List.of(
                "[%s](#%s)".formatted(code(name(command)), name(command).replace(' ', '-')),
                prose(expanded(help.header().length > 0 ? help.header() : help.description())));
    }

    private static String section(CommandSpec command, String level) {
        UsageMessageSpec help = command.usageMessage();
        List<ArgSpec> connection = command.mixins().values().stream()
                .filter(mixin -> mixin.userObject() instanceof Connection)
                .flatMap(mixin -> mixin.args().stream())
                .toList();
        List<ArgSpec> own = Stream.<ArgSpec>concat(command.positionalParameters().stream(), command.options().stream())
                .filter(argument -> !argument.hidden() && !argument.inherited() && !connection.contains(argument))
                .toList();

        List<String> blocks = new ArrayList<>();
        blocks.add(level + " " + name(command));
        blocks.add(prose(expanded(help.header()), expanded(help.description())));
        blocks.add("    " + synopsis(command, own));
        if (!own.isEmpty()) {
            blocks.add(arguments(own));
        }
        if (!connection.isEmpty()) {
            blocks.add("The [connection options](command-line.md#reaching-a-cluster) apply.");
        }
        if (help.footer().length > 0) {
            blocks.add("```\n" + expanded(help.footer()).replaceAll("^\n+", "") + "\n```");
        }
        if (!command.subcommands().isEmpty()) {
            blocks.add(subcommands(command, level + "#"));
        }
        return blocks.stream().map(String::stripTrailing).collect(joining("\n\n", "", "\n"));
    }

    private static String synopsis(CommandSpec command, List<ArgSpec> arguments) {
        return arguments.stream()
                .filter(argument -> argument.isPositional() || (argument.required() && argument.group() == null))
                .map(argument -> argument.required() ? " " + form(argument) : " [" + form(argument) + "]")
                .collect(joining(
                        "", command.qualifiedName(), command.subcommands().isEmpty() ? " [OPTIONS]" : " COMMAND"));
    }

    private static String arguments(List<ArgSpec> arguments) {
        return table(
                List.of("Argument", "Meaning"),
                arguments.stream().map(argument -> List.of(code(form(argument)), prose(argument.description()))));
    }

    private static String form(ArgSpec argument) {
        if (argument instanceof OptionSpec option) {
            return String.join(", ", option.names()) + (option.arity().max() > 0 ? " " + option.paramLabel() : "");
        }
        return argument.paramLabel() + (argument.isMultiValue() ? "..." : "");
    }

    private static String name(CommandSpec command) {
        return command.qualifiedName().substring("hushcount ".length());
    }

    /** Picocli takes a command's texts as format strings. */
    private static String expanded(String[] lines) {
        return String.join("\n", lines).replace("%n", "\n").replace("%%", "%");
    }
}
