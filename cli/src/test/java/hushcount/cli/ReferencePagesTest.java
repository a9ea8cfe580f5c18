package hushcount.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Keeps docs/reference in step with the code. Under {@code bin/reference}, it writes the generated parts instead. */
class ReferencePagesTest {
    private static final Path ROOT = Path.of("..");
    private static final Path PAGES = ROOT.resolve("docs/reference");

    @Test
    void theCommandsAreCurrent() throws IOException {
        assertGenerated("commands.md", "commands", CommandsPage.index());
    }

    @Test
    void theMetricsAndAlertsAreCurrent(@TempDir Path folder) throws IOException {
        assertGenerated("metrics.md", "alerts", MetricsPage.alerts(ROOT.resolve("deploy/alerts.yml")));
        assertGenerated("metrics.md", "node", MetricsPage.ofNode(folder));
        assertGenerated("metrics.md", "connector", MetricsPage.ofConnector());
    }

    @Test
    void theSettingsAndTheirDefaultsAreCurrent() throws IOException {
        assertGenerated("configuration.md", "defaults", "```toml\n" + everySetting() + "```\n");
    }

    @Test
    void everySettingIsExplained() throws IOException {
        String page = Files.readString(PAGES.resolve("configuration.md"));

        assertThat(SettingsToml.NAMES)
                .filteredOn(name -> !page.contains("\n| `" + name + "` |"))
                .as("settings without a row in configuration.md")
                .isEmpty();
    }

    /** {@code OpenApiTest} shows that the document has exactly the server's routes. */
    @Test
    void everyRouteHasAnExample() throws IOException {
        JsonNode paths = new YAMLMapper()
                .readTree(ROOT.resolve("server/src/main/resources/openapi.yaml"))
                .required("paths");
        List<String> routes = paths.propertyStream()
                .flatMap(path -> path.getValue().propertyNames().stream()
                        .map(method -> method.toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
        List<String> lines = Files.readAllLines(PAGES.resolve("http-api.md"));

        assertThat(routes)
                .isNotEmpty()
                .filteredOn(route -> lines.stream()
                        .noneMatch(line -> line.matches(route.replaceAll("\\{\\w+}", "[^/]+") + "(\\?.*)?")))
                .as("routes without an example in http-api.md")
                .isEmpty();
    }

    /** A settings file with every default, in which the settings that have none are commented out. */
    private static String everySetting() {
        Settings defaults = Settings.DEFAULT;
        JsonNode values = new TomlMapper().readTree(SettingsToml.format(defaults));
        // The format leaves these out while they have their defaults.
        values.withObjectProperty("caps")
                .put(
                        "prices",
                        requireNonNull(defaults.privacy().caps().selfSetting()).allowsPrices());
        values.withObjectProperty("watch")
                .put("share", defaults.watch().share())
                .put("points", defaults.watch().points());

        StringBuilder toml = new StringBuilder();
        String openTable = "";
        for (String name : SettingsToml.NAMES) {
            int dot = name.indexOf('.');
            String table = name.substring(0, Math.max(dot, 0));
            if (!table.equals(openTable)) {
                toml.append(table.equals("rollups") ? "\n# [[rollups]]\n" : "\n[" + table + "]\n");
                openTable = table;
            }
            String key = name.substring(dot + 1);
            JsonNode value = values.at("/" + name.replace('.', '/'));
            toml.append(value.isMissingNode() ? "# " + key + " =\n" : key + " = " + value + "\n");
        }
        return toml.toString();
    }

    private static void assertGenerated(String page, String part, String expected) throws IOException {
        Path file = PAGES.resolve(page);
        String text = Files.readString(file);
        String opening = "<!-- bin/reference writes: " + part + " -->\n\n";
        assertThat(text).contains(opening);
        int start = text.indexOf(opening) + opening.length();
        int end = text.indexOf("\n<!-- end -->", start);
        if (Boolean.getBoolean("regenerate")) {
            Files.writeString(file, text.substring(0, start) + expected + text.substring(end));
        } else {
            assertThat(text.substring(start, end))
                    .as("docs/reference/%s is stale: run bin/reference", page)
                    .isEqualTo(expected);
        }
    }
}
