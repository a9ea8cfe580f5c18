package hushcount.bench.day;

import hushcount.cli.api.Deadline;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** One producer's end of its talk with the conductor's {@link Producers}. */
final class ConductorLink {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration ONE_TRY = Duration.ofSeconds(5);

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final URI progress;
    private final Share share;

    /**
     * What the conductor wants.
     *
     * @param minute the run's minute in which the cluster's clock stands, or -1 before the first
     * @param minutes the run's length
     * @param rate events in a real second, from all producers together
     */
    record Orders(int minute, int minutes, double rate) {}

    ConductorLink(URI conductor, Share share) {
        progress = conductor.resolve("/progress");
        this.share = share;
    }

    /** Says how many of the run's first minutes have all their verdicts. Waits for a conductor that is starting. */
    Orders report(int answeredMinutes) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(progress)
                .timeout(ONE_TRY)
                .POST(BodyPublishers.ofString(share.part() + " " + share.parts() + " " + answeredMinutes))
                .build();
        Deadline deadline = Deadline.after(PATIENCE);
        while (true) {
            try {
                String[] numbers =
                        http.send(request, BodyHandlers.ofString()).body().split(" ", -1);
                return new Orders(
                        Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]), Double.parseDouble(numbers[2]));
            } catch (IOException unreachable) {
                if (deadline.passed()) {
                    throw unreachable;
                }
                Thread.sleep(Duration.ofMillis(200));
            }
        }
    }
}
