package hushcount.cli;

import hushcount.cli.admin.AdminCommand;
import hushcount.cli.admin.StatusCommand;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Times;
import hushcount.cli.demo.DemoCommand;
import hushcount.cli.generate.GenerateCommand;
import hushcount.cli.local.UpCommand;
import hushcount.cli.read.ExportCommand;
import hushcount.cli.read.GetCommand;
import hushcount.cli.read.TopCommand;
import hushcount.cli.send.SendCommand;
import hushcount.cli.setup.InitCommand;
import hushcount.cli.setup.NodeCommand;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code hushcount} command. */
@Command(
        name = "hushcount",
        description = "Differentially private running counts over a live event stream.",
        footer = {"", "New here? Run 'hushcount demo'. 'hushcount COMMAND --help' explains a command."},
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            GenerateCommand.class,
            InitCommand.class,
            NodeCommand.class,
            SendCommand.class,
            GetCommand.class,
            TopCommand.class,
            ExportCommand.class,
            StatusCommand.class,
            AdminCommand.class,
        })
public final class Main {
    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Main())
                .registerConverter(Instant.class, Times::instant)
                .registerConverter(LocalDate.class, Times::day)
                .registerConverter(Duration.class, Times::duration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                // A key may start with '@'.
                .setExpandAtFiles(false)
                .setUsageHelpWidth(100)
                .setParameterExceptionHandler(Main::reportMisuse)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    private static int reportMisuse(ParameterException misuse, String[] args) {
        CommandLine command = misuse.getCommandLine();
        PrintWriter err = command.getErr();
        String name = command.getCommandSpec().qualifiedName();
        if (String.valueOf(misuse.getMessage()).startsWith("Missing required subcommand")) {
            command.usage(err);
        } else {
            err.println(name + ": " + misuse.getMessage());
            UnmatchedArgumentException.printSuggestions(misuse, err);
            err.println("Try '" + name + " --help'.");
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) {
        LoggerFactory.getLogger(Main.class).debug("The command failed", failure);
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + Failure.describe(failure));
        return ExitCode.SOFTWARE;
    }
}
