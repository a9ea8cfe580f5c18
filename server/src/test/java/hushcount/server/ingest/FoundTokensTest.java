package hushcount.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.util.List;
import org.junit.jupiter.api.Test;

class FoundTokensTest {
    @Test
    void aSecretThatWasFoundStopsWorkingWithItsToken() {
        Token kept = Token.of("kept", Role.INGEST, "one");
        Token revoked = Token.of("revoked", Role.INGEST, "two");
        FoundTokens found = new FoundTokens();
        List<Token> both = List.of(kept, revoked);

        assertThat(found.find(both, "two")).contains(revoked);
        assertThat(found.find(both, "three")).isEmpty();
        assertThat(found.find(List.of(kept), "two")).isEmpty();
        assertThat(found.find(List.of(kept), "one")).contains(kept);
    }
}
