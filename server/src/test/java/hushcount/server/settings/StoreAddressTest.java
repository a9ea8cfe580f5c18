package hushcount.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreAddressTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://counts/eu/prod?endpoint=https://store.example.com:8333&region=north",
                " S3://counts//eu/prod/?region=north&endpoint=https://store.example.com:8333/ ",
                "s3://counts/eu/prod?region=north&endpoint=https%3A%2F%2Fstore.example.com%3A8333"
            })
    void spellingsOfOneAddressAreEqual(String text) {
        StoreAddress address = StoreAddress.parse(text);

        assertThat(address)
                .isEqualTo(
                        new StoreAddress("counts", "eu/prod/", "north", URI.create("https://store.example.com:8333")));
        assertThat(StoreAddress.parse(address.toString())).isEqualTo(address);
    }

    @ParameterizedTest
    @CsvSource({
        "s3://counts/prod, region",
        "s3://key:hunter2@counts/prod?region=north, no credentials",
        "s3://counts?region=north&secret=hunter2, takes only",
        "s3://counts?endpoint=https://key:hunter2@store.example.com, endpoint is",
        "s3://counts?endpoint=store.example.com, endpoint is",
        "s3://counts/../other?region=north, cannot be named"
    })
    void aWrongOneIsRefusedWithoutRepeatingSecrets(String text, String words) {
        assertThatThrownBy(() -> StoreAddress.parse(text))
                .hasMessageContaining(words)
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void settingsKeepTheirStoreAsTomlAndAsJson() {
        Settings settings = SettingsToml.parse("[store]\nurl = 's3://counts?region=north'\nlocal_days = 7");

        assertThat(settings.store()).isEqualTo(new StoreSettings(new StoreAddress("counts", "", "north", null), 7));
        assertThat(SettingsToml.parse(SettingsToml.format(settings))).isEqualTo(settings);
        assertThat(Json.read(Json.write(settings), Settings.class)).isEqualTo(settings);
        assertThatThrownBy(() -> SettingsToml.parse("store.local_days = 7")).hasMessageContaining("needs store.url");
    }
}
