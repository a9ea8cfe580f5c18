package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs the launcher as a user would: from some other folder, in the plain C locale. */
public record Cli(Path launcher, Path workDir, Map<String, String> environment) {
    public static final Path ROOT = Path.of(System.getProperty("hushcount.root"));
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    /** A replayed day is 1,440 releases, each of which waits for the disk. */
    private static final Duration FOR_REPLAY = Duration.ofMinutes(10);

    /** Options for a node that the launcher starts, so that many fit beside each other. */
    public static final String SMALL_NODE =
            LocalCluster.QUICK_START + " -Xms256m -Xmx256m -Xmn80m -Dhushcount.memory.bytes=1610612736";

    public static Cli in(Path workDir) {
        return new Cli(ROOT.resolve("bin/hushcount"), workDir, Map.of("LC_ALL", "C", "TZ", "Pacific/Chatham"));
    }

    public Cli with(String variable, String value) {
        Map<String, String> more = new HashMap<>(environment);
        more.put(variable, value);
        return new Cli(launcher, workDir, more);
    }

    /** Runs to the end, with nothing on standard input. */
    public Run run(Object... arguments) {
        return start(arguments).finish();
    }

    public Run start(Object... arguments) {
        List<String> command = Stream.concat(Stream.of(launcher), Arrays.stream(arguments))
                .map(Object::toString)
                .toList();
        try {
            Path out = Files.createTempFile(workDir, "stdout", ".txt");
            Path err = Files.createTempFile(workDir, "stderr", ".txt");
            ProcessBuilder builder = new ProcessBuilder(command)
                    .directory(workDir.toFile())
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile());
            builder.environment().keySet().removeAll(List.of("HUSHCOUNT_URL", "HUSHCOUNT_TOKEN", "HUSHCOUNT_CA"));
            builder.environment().putAll(environment);
            return new Run(builder.start(), out, err, command.contains("replay") ? FOR_REPLAY : PATIENCE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public record Run(Process process, Path outFile, Path errFile, Duration patience) implements AutoCloseable {
        public String out() {
            return read(outFile);
        }

        public String err() {
            return read(errFile);
        }

        public void write(String input) throws IOException {
            process.getOutputStream().write(input.getBytes(UTF_8));
            process.getOutputStream().flush();
        }

        /** Waits for something that the running command should bring about. */
        public void await(BooleanSupplier condition) {
            Eventually.holdsWithin(PATIENCE, () -> condition.getAsBoolean() || !process.isAlive());
            assertThat(condition.getAsBoolean()).as(this::transcript).isTrue();
        }

        public Run finish() {
            return finish(patience);
        }

        public Run finish(Duration longest) {
            try {
                process.getOutputStream().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (!Eventually.holdsWithin(longest, () -> !process.isAlive())) {
                process.destroyForcibly();
                throw new AssertionError("the command did not end\n" + transcript());
            }
            return this;
        }

        /** Checks the exit code and that no stack trace was shown, and returns standard output. */
        public String exits(int code) {
            assertThat(process.exitValue()).as(this::transcript).isEqualTo(code);
            assertThat(err()).doesNotContain("\tat ", "Exception");
            return out();
        }

        public String ok() {
            return exits(0);
        }

        public JsonNode json() {
            return Json.MAPPER.readTree(ok());
        }

        public void isMisuse(String words) {
            exits(2);
            assertThat(err()).contains(words);
        }

        public void failsWith(String... words) {
            exits(1);
            assertThat(err()).contains(words);
        }

        /** SIGTERM. */
        @Override
        public void close() {
            process.toHandle().destroy();
            finish(PATIENCE);
        }

        private String transcript() {
            return "stdout:\n" + out() + "\nstderr:\n" + err();
        }

        private static String read(Path file) {
            try {
                return new String(Files.readAllBytes(file), UTF_8);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
