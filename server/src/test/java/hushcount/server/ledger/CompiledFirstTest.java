package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class CompiledFirstTest {
    /** The JVM passes over an option for a class that has been renamed. */
    @Test
    void theClassesThatANodesOptionsNameExist() throws IOException {
        assertThat(Pattern.compile("(hushcount[\\w.]+)::")
                        .matcher(Files.readString(Path.of("../bin/node.options")))
                        .results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(Class.forName(name.group(1))).isNotInterface());
    }
}
