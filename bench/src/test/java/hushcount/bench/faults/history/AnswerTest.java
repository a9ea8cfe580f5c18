package hushcount.bench.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            200 | Date           | a,b                                                  | false
            200 | Hushcount-Test | a,b                                                  | true
            503 | Retry-After    | {"detail": "no leader"}                              | false
            503 | Retry-After    | {"results": [{"status": "retry"}]}                   | false
            503 | Date           | {"detail": "no leader"}                              | true
            503 | Retry-After    | <html>                                               | true
            404 | Date           | {}                                                   | true
            207 | Date           | {"results": [{"status": "late", "reason": "old"}]}   | false
            207 | Date           | {"results": [{"status": "late"}]}                    | true
            """)
    void anAnswerExplainsItself(int status, String header, String body, boolean flawed) {
        Answer answer = new Answer(
                status,
                body.getBytes(StandardCharsets.UTF_8),
                HttpHeaders.of(Map.of(header, List.of("1")), (_, _) -> true));

        assertThat(answer.flaw(false).isPresent()).isEqualTo(flawed);
    }
}
