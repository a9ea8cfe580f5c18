package hushcount.bench.day;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Deadline;
import hushcount.cli.generate.Amounts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * A day's producers, as the conductor knows them. Each posts how far its events have verdicts, and is told the clock's
 * minute and the rate in return. {@link ConductorLink} is the other end.
 */
final class Producers implements AutoCloseable {
    /** A run that is stopped ends this long after the open minute began, so that everyone learns of the end before it comes. */
    private static final int STOPPING_MINUTES = 3;

    private final HttpServer server;
    private final Map<Integer, Integer> answeredMinutes = new ConcurrentHashMap<>();
    private volatile int expected = Integer.MAX_VALUE;
    private volatile int minute = -1;
    private volatile int minutes;
    private volatile double rate;

    Producers(URI address, int plannedMinutes, double firstRate) throws IOException {
        minutes = plannedMinutes;
        rate = firstRate;
        server = HttpServer.create(new InetSocketAddress(address.getHost(), address.getPort()), 1000);
        serve("/progress", this::noteProgress);
        serve("/rate", this::changeRate);
        serve("/stop", _ -> stopEarly());
        server.start();
    }

    private void serve(String path, UnaryOperator<String> answer) {
        server.createContext(path, exchange -> {
            try (exchange) {
                String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
                byte[] body = answer.apply(request).getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    /** The report has the producer's number, the number of producers, and its answered minutes. */
    private String noteProgress(String report) {
        String[] numbers = report.split(" ", -1);
        answeredMinutes.put(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[2]));
        expected = Integer.parseInt(numbers[1]);
        return minute + " " + minutes + " " + rate;
    }

    private String changeRate(String quantity) {
        rate = new Amounts.Quantity().convert(quantity);
        return Math.round(rate) + " events a second\n";
    }

    private String stopEarly() {
        minutes = Math.min(minutes, minute + STOPPING_MINUTES);
        return "the run ends after " + minutes + " minutes\n";
    }

    /** The run's length, which is less than planned if it was stopped. */
    int minutes() {
        return minutes;
    }

    /** Events in a real second, from all producers together. */
    double rate() {
        return rate;
    }

    /** Lets the producers send the events of this minute of the run. */
    void open(int next) {
        minute = next;
    }

    /** Whether, in time, every producer has reported verdicts for all events of so many of the run's first minutes. */
    boolean awaitAnswered(int minutes, Duration patience) {
        return Deadline.after(patience)
                .await(() -> answeredMinutes.size() == expected
                        && answeredMinutes.values().stream().allMatch(answered -> answered >= minutes));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
