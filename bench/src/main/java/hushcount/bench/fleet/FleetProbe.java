package hushcount.bench.fleet;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.generate.Amounts;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Its trickle builds no queue in its client, so its waits are the cluster's alone. It shares no listener or key with a load. */
@Command(
        name = "probe",
        description = "Sends a small batch four times a second. Prints when each was due, and its wait in ms.")
final class FleetProbe implements Callable<Integer> {
    private static final Duration GAP = Duration.ofMillis(250);
    private static final int LISTENERS = 1_000_000;

    @Option(names = "--events", description = "In each batch. It takes several for each shard to meet them all.")
    private int events = 100;

    @Option(names = "--for", required = true, converter = Amounts.Length.class, description = "Such as 20m.")
    private Duration length = Duration.ZERO;

    @Mixin
    private Connection connection = new Connection();

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A load's seed is its start in seconds.
        Model model = new Model(Shape.EVEN.withListeners(LISTENERS), System.currentTimeMillis());
        try (HushcountClient client = Clients.connect(connection, Share.ALL)) {
            Instant start = Instant.now();
            Pace pace = Pace.steady(events * 1e3 / GAP.toMillis(), length);
            send(
                    new Traffic(model, pace, BulkLoad.ON_TIME, start.toEpochMilli()),
                    start,
                    new ClientSender(client, model));
        }
        return 0;
    }

    private void send(Traffic traffic, Instant start, Sender sender) throws InterruptedException {
        List<CompletableFuture<?>> answers = new ArrayList<>();
        Event event = new Event();
        for (long batch = 0; batch < traffic.pace().events() / events; batch++) {
            Instant due = start.plus(GAP.multipliedBy(batch + 1));
            Deadline.sleepUntil(due);
            for (int number = 0; number < events; number++) {
                traffic.read(batch * events + number, event);
                sender.add(event);
            }
            answers.add(sender.send()
                    .thenRun(() -> System.out.println(
                            due + " " + Duration.between(due, Instant.now()).toMillis())));
        }
        answers.forEach(CompletableFuture::join);
    }
}
