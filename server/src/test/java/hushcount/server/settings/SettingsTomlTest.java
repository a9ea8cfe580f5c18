package hushcount.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTomlTest {
    private static final String EVERYTHING = """
            key = ["song", "país"]   # a comment
            [privacy]
            epsilon = 1
            delta = 1e-8
            lookups = "listed"
            [caps]
            points = 100
            per_key = 3
            per_hour = 40
            [estimate]
            share = 0
            [time]
            lateness = "1h30m"
            earliness = "0s"
            [[rollups]]
            key = ["song"]
            share = 0.2
            points = 400
            per_key = 12
            [retention]
            days = 400
            """;

    @Test
    void anEmptyFileGivesTheDefaults() {
        assertThat(SettingsToml.parse("")).isEqualTo(Settings.DEFAULT);
        assertThat(SettingsToml.parse("caps.points = 120").privacy())
                .isEqualTo(Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ''                                    => it has no settings
            '# The settings for 2026-03-06.'      => it has no settings
            [privacy]                             => it has no settings
            key = ["track"]                       => privacy.epsilon, which would rise from 0.5 to its default of 2
            privacy.epsilon = 0.5                 => it leaves out privacy.delta
            """)
    void aReplacementThatIsEmptyOrCutShortNeverWeakensTheGuarantee(String toml, String message) {
        Settings strict = SettingsToml.parse("privacy = {epsilon = 0.5, delta = 1e-10}");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SettingsToml.parseReplacement(toml, strict))
                .withMessageContaining(message);
        assertThat(SettingsToml.parseReplacement("privacy = {epsilon = 2, delta = 1e-9}", strict))
                .isEqualTo(Settings.DEFAULT);
    }

    @Test
    void theManualShowsTheDefaults() throws IOException {
        String firstExample =
                Files.readString(Path.of("../docs/reference/configuration.md")).split("```(toml)?", -1)[1];
        assertThat(SettingsToml.parse(firstExample)).isEqualTo(Settings.DEFAULT);
    }

    @Test
    void readsEverySetting() {
        List<KeySpec> keys = List.of(
                new KeySpec(List.of("song", "país"), 0.8),
                new KeySpec(List.of("song"), 0.2, new RollupCaps(400, 12, Repeats.SQUARED)));
        Parameters privacy = new Parameters(1, 1e-8, Lookups.LISTED, new Caps(100, 3, 40), keys, Estimation.NONE);
        assertThat(SettingsToml.parse(EVERYTHING))
                .isEqualTo(new Settings(privacy, Lateness.of(Duration.ofMinutes(90)), Duration.ZERO, 400));
    }

    @Test
    void readsAFileSavedOnWindows() {
        assertThat(SettingsToml.parse("\uFEFF" + EVERYTHING.replace("\n", "\r\n")))
                .isEqualTo(SettingsToml.parse(EVERYTHING));
    }

    @Test
    void readsBackWhatItWrites() {
        for (Settings settings : List.of(
                Settings.DEFAULT,
                SettingsToml.parse(EVERYTHING),
                SettingsToml.parse("caps = {prices = false, expected_events = 50}"),
                SettingsToml.parse("caps = {per_key = 2, expected_events = 900, expected_listeners = 5_000_000}"))) {
            assertThat(SettingsToml.parse(SettingsToml.format(settings))).isEqualTo(settings);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            privacy.epsilom = 2                      => unknown setting privacy.epsilom; did you mean privacy.epsilon?
            epsilon = 2                              => did you mean privacy.epsilon, under [privacy]?
            [caps]|key = ["a"]                       => did you mean key, above the first table?
            [cap]|points = 3                         => unknown setting cap; did you mean caps?
            caps.per-key = 3                         => did you mean caps.per_key?
            colour = 3                               => unknown setting colour; the settings are key, privacy.epsilon
            privacy = 2                              => privacy must be a table
            privacy.epsilon = "2"                    => privacy.epsilon must be a number
            privacy.epsilon = 0                      => privacy.epsilon
            privacy.epsilon = nan                    => privacy.epsilon
            privacy.epsilon = inf                    => privacy.epsilon
            privacy.epsilon = 1e999                  => privacy.epsilon
            privacy.delta = 1                        => privacy.delta
            privacy.lookups = "all"                  => privacy.lookups must be "any" or "listed"
            caps.points = 2.5                        => caps.points must be a whole number
            caps.points = 99999999999                => caps.points must be a whole number
            caps.per_hour = 0                        => caps.per_hour must be a whole number
            time.lateness = 60                       => time.lateness must be a length of time
            time.lateness = "-1h"                    => time.lateness must be a length of time
            time.lateness = "9d"                     => time.lateness
            retention.days = 0                       => retention.days
            key = "track"                            => key must be a list
            caps.points = 0                          => caps.points must be a whole number from 1 to 1,000,000, not 0
            caps.per_key = 70000                     => from 1 to 65,535
            [[rollups]]|key = ["a"]|share = 0.1|points = 0 => rollups.points must be a whole number from 1 to 1,000,000
            [[rollups]]|key = ["a"]|share = 0.1|per_key = 32|repeats = "spaced" => rollups.per_key must be from 1 to 31
            key = ["track, region"]                  => did you mean ["track", "region"]?
            key = ["track", " region"]               => did you mean ["track", "region"]?
            key = ["'track';'region'"]               => did you mean ["track", "region"]?
            estimate.by = ["region "]                => did you mean ["region"]?
            [[rollups]]|key = ["track,type"]         => rollups.key must list
            caps = {points = 9, expected_events = 9} => leave out caps.points
            caps.prices = "yes"           => true or false
            caps.expected_listeners = 9              => needs caps.expected_events
            key = []                                 => key
            [rollups]|share = 0.2                    => each headed [[rollups]]
            [[rollups]]|key = ["track"]              => rollups.share is missing
            [[rollups]]|key = ["track"]|share = 1.0  => rollups.share
            [[rollups]]|key = ["track"]|share = 0    => rollups: the share
            rollups = [{key = ["type"], share = 0.1, from_catalogue = true}] => one of the catalogue's columns
            rollups = [{key = ["track"], share = 0.1, publish = "daily"}]    => needs points and per_key
            rollups = [{key = ["track"], share = 0.1, publish = "weekly"}]   => rollups.publish must be
            rollups = [{key = ["track"], share = 0.1, where = "type=save"}]  => rollups.where must be
            rollups = [{key = ["track"], share = 0.1, where.type = []}]      => needs a value for type
            rollups = [{key = ["track"], share = 0.1, publish = "daily", points = 9, per_key = 3, kept_under = {points = 8, per_key = 3, events = 70}, kept = [{count = 5, share = 0.5, stddev = 0}]}] => measure them again
            rollups = [{key = ["track"], share = 0.1, publish = "hourly", points = 9, per_key = 3, kept_under = {points = 9, per_key = 3, events = 70}, kept = [{count = 5, share = 0.5, stddev = 0}]}] => kept needs publish
            rollups = [{key = ["track"], share = 0.1, publish = "daily", points = 9, per_key = 3, kept_under = {points = 9, per_key = 3, events = 70}, kept = [{count = 5, share = 0.5, stddev = 0}, {count = 5, share = 0.5, stddev = 0}]}] => rising order
            rollups = [{key = ["track"], share = 0.1, publish = "daily", points = 9, per_key = 3, kept_under = {points = 9, per_key = 3, events = 70}, kept = [{count = 5}]}] => needs a count, a share and a stddev
            rollups = [{key = ["track"], share = 0.1, publish = "daily", points = 9, per_key = 3, kept_under = {points = 9, per_key = 3, events = 70}, kept = [{count = 5, share = 77, stddev = 0}]}] => kept.share
            rollups = [{key = ["track"], share = 0.1, publish = "daily", points = 9, per_key = 3, kept_under = {points = 9, per_key = 3}, kept = [{count = 5, share = 0.5, stddev = 0}]}] => needs kept_under.events
            watch.share = 0.3|[[rollups]]|key = ["track"]|share = 0.7        => watch.share must be under
            [privacy]|epsilon = 2,5                  => line 2 (epsilon = 2,5)
            [time]|lateness = 1h                     => line 2 (lateness = 1h)
            """)
    void namesTheSettingAtFault(String lines, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SettingsToml.parse(lines.replace('|', '\n')))
                .withMessageContaining(message);
    }

    @Test
    void tidewellsExampleAsksEventsForNoneOfTheCataloguesColumnsAndReadsBack() throws IOException {
        Settings settings = SettingsToml.parse(
                Files.readString(Path.of("../examples/tidewell.toml")).replace("points = 16", "points = 12"));

        assertThat(settings.privacy().fields()).containsExactly("track", "region", "type");
        assertThat(settings.privacy().rollups().get(1).fields()).containsExactly("album", "type");
        assertThat(settings.watch().points()).isEqualTo(12);
        assertThat(SettingsToml.parse(SettingsToml.format(settings))).isEqualTo(settings);
    }
}
