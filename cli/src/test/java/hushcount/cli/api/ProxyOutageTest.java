package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxyOutageTest {
    @ParameterizedTest
    @CsvSource({"502,true", "503,true", "504,true", "404,false", "500,false"})
    void aProxyThatCannotReachItsNodeIsAnOutage(int status, boolean mayPass) {
        Api.Response answer = new Api.Response(status, HttpHeaders.of(Map.of(), (_, _) -> true), "<h1>Sorry</h1>");

        assertThat(answer.refusal().mayPass()).isEqualTo(mayPass);
    }
}
