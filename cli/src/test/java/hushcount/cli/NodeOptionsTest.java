package hushcount.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class NodeOptionsTest {
    private static final Pattern CLASS_PATTERN = Pattern.compile("CompileCommand=\\w+,(hushcount[^:]*)::");

    /** The JVM says nothing about a pattern that a rename has left behind. */
    @Test
    void eachCompileCommandForOurCodeMatchesAClass() throws IOException {
        List<String> classes = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("hushcount").stream()
                        .map(JavaClass::getName)
                        .toList();
        List<String> patterns = CLASS_PATTERN
                .matcher(Files.readString(Path.of("../bin/node.options")))
                .results()
                .map(match -> match.group(1))
                .toList();

        assertThat(patterns).isNotEmpty();
        assertThat(patterns)
                .filteredOn(pattern -> classes.stream().noneMatch(name -> matches(pattern, name)))
                .isEmpty();
    }

    private static boolean matches(String pattern, String name) {
        return pattern.endsWith("*") ? name.startsWith(pattern.replace("*", "")) : name.equals(pattern);
    }
}
