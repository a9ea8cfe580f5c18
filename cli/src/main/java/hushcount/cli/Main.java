package hushcount.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.admin.AdminCommand;
import hushcount.cli.admin.StatusCommand;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.api.LocalPaths;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.api.Times;
import hushcount.cli.demo.DemoCommand;
import hushcount.cli.generate.GenerateCommand;
import hushcount.cli.local.TrainCommand;
import hushcount.cli.local.UpCommand;
import hushcount.cli.plan.PlanCommand;
import hushcount.cli.privacy.PrivacyCommand;
import hushcount.cli.read.ExportCommand;
import hushcount.cli.read.GetCommand;
import hushcount.cli.read.LoginCommand;
import hushcount.cli.read.TopCommand;
import hushcount.cli.replay.ReplayCommand;
import hushcount.cli.report.ReportCommand;
import hushcount.cli.send.SendCommand;
import hushcount.cli.setup.InitCommand;
import hushcount.cli.setup.NodeCommand;
import hushcount.wire.Program;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code hushcount} command. */
@Command(
        name = "hushcount",
        description = "Differentially private running counts over a live event stream.",
        footer = {"", "New here? Run 'hushcount demo'. 'hushcount COMMAND --help' explains a command."},
        versionProvider = Main.Version.class)
public final class Main {
    private static final int AS_IF_BY_SIGPIPE = 128 + 13;
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            GenerateCommand.class,
            InitCommand.class,
            NodeCommand.class,
            TrainCommand.class,
            SendCommand.class,
            ReplayCommand.class,
            PlanCommand.class,
            LoginCommand.class,
            GetCommand.class,
            TopCommand.class,
            ExportCommand.class,
            ReportCommand.class,
            PrivacyCommand.class,
            StatusCommand.class,
            AdminCommand.class);

    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @CommandLine.Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"hushcount " + Program.VERSION};
        }
    }

    public static void main(String[] args) {
        System.setOut(new PrintStream(StandardOutput.STREAM, true, UTF_8));
        // The client's warnings go through the JDK's logging, which would add a line with its class and method.
        System.setProperty("java.util.logging.SimpleFormatter.format", "%5$s%6$s%n");
        CommandLine root = commandLine(args);
        int code = root.execute(args);
        for (CommandLine command : root.getSubcommands().values()) {
            for (CommandSpec mixin : command.getCommandSpec().mixins().values()) {
                if (mixin.userObject() instanceof Connection connection) {
                    connection.close();
                }
            }
        }
        if (StandardOutput.STREAM.hasReaderLeft()) {
            code = AS_IF_BY_SIGPIPE;
        } else if (System.out.checkError()) {
            // System.out keeps a full disk to itself, and a script would take a cut-off answer for the whole.
            System.err.println("hushcount: standard output could not be written in full");
            code = ExitCode.SOFTWARE;
        }
        System.exit(code);
    }

    static CommandLine commandLine(String[] args) {
        CommandLine root = new CommandLine(new Main());
        // Reflecting on every command's options would be a fifth of a short command's time.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
        return root.registerConverter(Path.class, LocalPaths::parse)
                .registerConverter(ZoneId.class, Times::zone)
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
            err.println(name + ": " + describe(misuse));
            UnmatchedArgumentException.printSuggestions(misuse, err);
            err.println("Try '" + name + " --help'.");
        }
        return ExitCode.USAGE;
    }

    /** Picocli calls a value of a list of files unmatched if it cannot be converted, and drops the reason. */
    static String describe(ParameterException misuse) {
        boolean takesFiles = misuse.getCommandLine().getCommandSpec().positionalParameters().stream()
                .anyMatch(files -> files.isMultiValue() && files.auxiliaryTypes()[0] == Path.class);
        String message = String.valueOf(misuse.getMessage());
        return takesFiles && misuse instanceof UnmatchedArgumentException unmatched && !unmatched.isUnknownOption()
                ? LocalPaths.refusalOfAddress(unmatched.getUnmatched().getFirst())
                        .orElse(message)
                : message;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) {
        LoggerFactory.getLogger(Main.class).debug("The command failed", failure);
        if (!StandardOutput.STREAM.hasReaderLeft() || !Failure.describe(failure).contains(StandardOutput.BROKEN_PIPE)) {
            command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + Failure.describe(failure));
        }
        return failure instanceof Failure known && known.isMisuse() ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }
}
