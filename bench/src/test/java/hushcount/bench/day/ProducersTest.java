package hushcount.bench.day;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.bench.day.ConductorLink.Orders;
import hushcount.fixtures.Loopback;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProducersTest {
    private static final int MINUTES = 100;
    private static final double RATE = 1000;

    private final Producers producers;
    private URI address = URI.create("");

    ProducersTest() throws IOException {
        producers = Loopback.bind(free -> {
            address = URI.create("http://127.0.0.1:" + free.getPort());
            return new Producers(address, MINUTES, RATE);
        });
    }

    @AfterEach
    void close() {
        producers.close();
    }

    @Test
    void theSlowestProducerHoldsTheClockBack() throws Exception {
        link(0).report(9);
        link(1).report(4);
        assertThat(producers.awaitAnswered(4, Duration.ZERO)).isTrue();
        assertThat(producers.awaitAnswered(5, Duration.ZERO)).isFalse();
    }

    @Test
    void aProducerThatHasNotCalledHoldsTheStartBack() throws Exception {
        assertThat(producers.awaitAnswered(0, Duration.ZERO)).isFalse();
        link(0).report(0);
        assertThat(producers.awaitAnswered(0, Duration.ZERO)).isFalse();
    }

    @Test
    void producersLearnOfANewRateAndAnEarlyEnd() throws Exception {
        producers.open(7);
        assertThat(link(0).report(0)).isEqualTo(new Orders(7, MINUTES, RATE));
        post("/rate", "2M");
        post("/stop", "");
        assertThat(link(0).report(0)).isEqualTo(new Orders(7, 10, 2e6));
    }

    private ConductorLink link(int producer) {
        return new ConductorLink(address, new Share(producer, 2));
    }

    private void post(String path, String body) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(address.resolve(path))
                    .POST(BodyPublishers.ofString(body))
                    .build();
            assertThat(http.send(request, BodyHandlers.discarding()).statusCode())
                    .isEqualTo(200);
        }
    }
}
