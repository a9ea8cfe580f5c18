package hushcount.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NextReleaseTest {
    /** Keeps the edits from going stale unnoticed between the long runs. */
    @Test
    void itsEditsFitAndCompile(@TempDir Path work) throws IOException {
        assertThat(NextRelease.build(Path.of(".."), work)).startsWith(work.toString());
        assertThat(work.resolve("classes/hushcount/wire/Program.class")).exists();
    }
}
