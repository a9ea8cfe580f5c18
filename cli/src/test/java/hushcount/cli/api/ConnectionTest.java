package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
    @ParameterizedTest
    @ValueSource(strings = {"nonsense", "http://node.example:7700"})
    void aWrongUrlIsAWrongCommandLine(String url) {
        Connection connection = new Connection();
        connection.urls = List.of(url);

        assertThatThrownBy(connection::urls).matches(thrown -> thrown instanceof Failure failure && failure.isMisuse());
    }
}
