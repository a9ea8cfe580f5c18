package hushcount.bench.faults;

import hushcount.cli.api.Failure;
import hushcount.privacy.RuleVersions;
import hushcount.server.admin.NodeRelease;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.node.Services;
import hushcount.server.store.Directories;
import hushcount.server.view.Level;
import hushcount.wire.Program;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A next release for trials of upgrades, which does not ship. It has one more level than this one, at which a message, a stored file and
 * a day's rule differ. This release can read none of the three.
 *
 * <p>Its edits are also the smallest example of how a real release must make such changes.
 */
final class NextRelease {
    static final String VERSION = Program.VERSION + "-next";
    static final int LEVEL = Program.LEVELS.newest() + 1;

    private static final String AT_NEW_LEVEL = ".level().current() >= " + LEVEL;

    /** Replaces the one match of a pattern in a class's source. */
    private record Edit(String module, Class<?> type, String pattern, String replacement) {
        Path sourceIn(Path checkout) {
            return checkout.resolve(module, "src/main/java", type.getName().replace('.', '/') + ".java");
        }

        String applyTo(String text) {
            Matcher matcher = Pattern.compile(pattern).matcher(text);
            if (matcher.results().count() != 1) {
                throw new Failure("the next release's edit " + pattern + " no longer fits " + type.getName());
            }
            return matcher.replaceFirst(replacement);
        }
    }

    private static final List<Edit> EDITS = List.of(
            new Edit("client", Program.class, "(new Levels\\(\\d+, )\\d+", "$1" + LEVEL),

            // A message: each node's report gets a field, which the strict JSON of this release refuses.
            new Edit("server", NodeRelease.class, "(record NodeRelease\\([^)]*)\\) \\{", """
                    $1, @com.fasterxml.jackson.annotation.JsonInclude(
                            com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL) Integer processors) {
                        public NodeRelease withProcessors(boolean told) {
                            return new NodeRelease(
                                    version, newestLevel, folderLevel, told ? Runtime.getRuntime().availableProcessors() : null);
                        }
                    """),
            new Edit("server", NodeRelease.class, "(new NodeRelease\\(Program.*)\\);", "$1, null);"),
            new Edit(
                    "server",
                    Services.class,
                    "NodeRelease\\.on\\(folder\\.level\\(\\)\\)",
                    "$0.withProcessors(link.current() != null && link.current().topology().roster()" + AT_NEW_LEVEL
                            + ")"),

            // A stored file: the roster's has a second layout.
            new Edit(
                    "server",
                    RosterKeeper.class,
                    "AtomicFile\\.write\\(file, FORMAT, Json\\.write\\(roster\\)\\);",
                    "if (roster" + AT_NEW_LEVEL
                            + ") { AtomicFile.write(file, new FileFormat(FORMAT.tag(), FORMAT.version() + 1),"
                            + " Json.write(List.of(roster))); } else { $0 }"),
            new Edit(
                    "server",
                    RosterKeeper.class,
                    "return Optional\\.of\\(Json\\.read\\(AtomicFile\\.read\\(file, FORMAT\\)",
                    """
                    FileFormat found = hushcount.server.store.ChecksummedInput.formatOf(file, FORMAT);
                    if (found.version() > FORMAT.version()) {
                        return Optional.of(Json.read(AtomicFile.read(file, found), Roster[].class)[0]);
                    }
                    $0"""),

            // A day's rule: under one more version of the estimator, estimates follow their anchors at once.
            new Edit("privacy", RuleVersions.class, "(int NEWEST_ESTIMATOR = \\d+)", "$1 + 1"),
            new Edit(
                    "privacy",
                    RuleVersions.class,
                    "estimatesGlide\\(\\) \\{\\s*return ",
                    "$0estimator < NEWEST_ESTIMATOR && "),
            new Edit(
                    "server",
                    Level.class,
                    "return RuleVersions\\.NEWEST;",
                    "if (current >= " + LEVEL + ") { $0 }"
                            + " return new RuleVersions(RuleVersions.NEWEST.capRule(), RuleVersions.NEWEST.estimator() - 1);"));

    private NextRelease() {}

    /** Compiles the edited classes into a new folder, and returns the class path of the whole release. */
    static String build(Path checkout, Path folder) throws IOException {
        Path sources = Files.createDirectories(folder.resolve("sources"));
        Path classes = Files.createDirectories(folder.resolve("classes"));
        for (Edit edit : EDITS) {
            Path copy = sources.resolve(edit.type().getSimpleName() + ".java");
            Files.writeString(
                    copy, edit.applyTo(Files.readString(Files.exists(copy) ? copy : edit.sourceIn(checkout))));
        }
        String present = System.getProperty("java.class.path");
        String[] arguments = Stream.concat(
                        Stream.of("-proc:none", "-parameters", "-cp", present, "-d", classes.toString()),
                        Directories.list(sources).stream().map(Path::toString))
                .toArray(String[]::new);
        if (ToolProvider.getSystemJavaCompiler().run(null, System.err, System.err, arguments) != 0) {
            throw new Failure("the next release does not compile");
        }
        Files.writeString(classes.resolve(Program.class.getPackageName().replace('.', '/'), "version.txt"), VERSION);
        return classes + File.pathSeparator + present;
    }
}
