package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastKnownTokensTest {
    private static final List<Token> FIRST = List.of(Token.of("root", Role.OPERATOR, "first"));

    @Test
    void aRevokedFirstTokenComesBackNeitherWithARestartNorWithDamage(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("tokens");
        List<Token> later = List.of(Token.of("scraper", Role.MONITOR, "later"));
        new LastKnownTokens(file, FIRST).save(later);
        assertThat(new LastKnownTokens(file, FIRST).get()).isEqualTo(later);

        Files.writeString(file, "damaged");
        assertThat(new LastKnownTokens(file, FIRST).get()).isEmpty();
    }
}
