package hushcount.cli.admin;

import hushcount.cli.setup.CreationOptions;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.view.Level;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;

@Command(name = "config", header = "Show or change the settings.")
final class ConfigCommand {
    @ParentCommand
    AdminCommand admin = new AdminCommand();

    @Command(name = "show", header = "Print the settings as TOML, which 'apply' takes back.")
    void show() throws IOException {
        print(admin.request(new AdminRequest.ShowConfig()));
    }

    @Command(
            name = "apply",
            header = "Replace the settings with a file's.",
            description =
                    "They hold from the first day whose plan is not frozen yet; a plan is frozen an hour before"
                            + " its day. A setting that the file leaves out returns to its default, but epsilon and delta rise only if the file says so.")
    void apply(@Parameters(paramLabel = "FILE", description = "Settings in TOML.") Path file) throws IOException {
        Settings current = settings(admin.request(new AdminRequest.ShowConfig()));
        Settings next = CreationOptions.readSettings(file, toml -> SettingsToml.parseReplacement(toml, current));
        // During an upgrade, a node of the older release cannot read this one's rules.
        Level level = Level.at(
                admin.request(new AdminRequest.ShowUpgrade()).required("level").asInt());
        print(admin.request(new AdminRequest.ApplyConfig(level.admitted(next))));
    }

    private static void print(JsonNode answer) {
        System.out.println("# The settings for " + answer.required("from_day").asString() + " and later days.");
        System.out.print(SettingsToml.format(settings(answer)));
    }

    private static Settings settings(JsonNode answer) {
        return Json.MAPPER.treeToValue(answer.required("settings"), Settings.class);
    }
}
