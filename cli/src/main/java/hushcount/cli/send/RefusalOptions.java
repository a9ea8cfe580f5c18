package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command reports the events that were refused. */
public final class RefusalOptions {
    @Option(
            names = "--refused",
            paramLabel = "FILE",
            description = "Append each refused event here as a line of JSON, with its place and the reason.")
    @Nullable
    Path file;

    public Refusals open(List<FileSource> inputs) throws IOException {
        if (file == null) {
            return new RefusalSamples(" --refused FILE keeps them all.");
        }
        for (FileSource input : inputs) {
            if (Files.exists(file) && !input.isStandardInput() && Files.isSameFile(file, input.file())) {
                throw Failure.misuse("--refused names an input file");
            }
        }
        return new RefusalFile(file);
    }
}
