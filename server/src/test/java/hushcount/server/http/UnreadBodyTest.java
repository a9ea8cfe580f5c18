package hushcount.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class UnreadBodyTest extends WithStagedNode {
    @Test
    void aBodyThatArrivesAfterItsAnswerLeavesTheConnectionUsable() throws Exception {
        try (Socket socket = new Socket(node.address.host(), node.address.port())) {
            BufferedReader answers = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            String head =
                    "POST /v1/catalogue/remove HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer operator\r\nContent-Length: 2\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(US_ASCII));
            assertThat(answers.lines().filter(line -> line.startsWith("{")).findFirst())
                    .isPresent();

            socket.getOutputStream().write("{}GET /healthz HTTP/1.1\r\nHost: n\r\n\r\n".getBytes(US_ASCII));

            assertThat(answers.readLine()).isEqualTo("HTTP/1.1 200 OK");
        }
    }
}
