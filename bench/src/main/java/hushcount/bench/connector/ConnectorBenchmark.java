package hushcount.bench.connector;

import com.sun.net.httpserver.HttpServer;
import hushcount.bench.Figures;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.setup.Hosts;
import hushcount.formats.Json;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The broker, the registry and one node share the connector's machine. Its start is timed too. */
@Command(name = "connector", description = "Times 'send --kafka --until-end' on one partition of nested records.")
public final class ConnectorBenchmark implements Callable<Void> {
    private static final Path ROOT = Path.of(System.getProperty("hushcount.root", ""));

    /** Caps that refuse nothing. */
    private static final String SETTINGS = "caps.points = 256\ncaps.per_key = 16";

    private static final String LAYOUT = "--field event_id=id --field user=who.account --fallback user=who.device"
            + " --field track=item.track --field region=context.country --field time=at --time-unit ms --where kind=PLAY";

    @Option(names = "--records", description = "In each topic.")
    private int records = 6_000_000;

    @Option(names = "--formats", split = ",", description = "${COMPLETION-CANDIDATES}. One may come twice.")
    private List<Encoding> formats = List.of(Encoding.values());

    @Option(names = "--launchers", split = ",", description = "Several builds' bin/hushcount take turns.")
    private List<Path> launchers = List.of(ROOT.resolve("bin/hushcount"));

    private long produced;

    @Override
    public Void call() throws IOException, InterruptedException {
        int port = FreePorts.find(1);
        HttpServer registry = startRegistry();
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(Play.MINUTE.plusSeconds(59))
                .start()) {
            Process broker = new ProcessBuilder(
                            ROOT.resolve("bench/faults/broker/run").toString(),
                            Hosts.LOOPBACK,
                            String.valueOf(port),
                            cluster.directory().resolve("kafka").toString())
                    .redirectErrorStream(true)
                    .redirectOutput(cluster.directory().resolve("kafka.log").toFile())
                    .start();
            Runtime.getRuntime().addShutdownHook(new Thread(broker::destroyForcibly));
            try {
                measureAll(
                        Hosts.LOOPBACK + ":" + port,
                        "http://" + Hosts.LOOPBACK + ":" + registry.getAddress().getPort(),
                        cluster.directory());
            } finally {
                broker.destroyForcibly().waitFor();
            }
        } finally {
            registry.stop(0);
        }
        return null;
    }

    private void measureAll(String broker, String registry, Path cluster) throws IOException, InterruptedException {
        Figures all = new Figures();
        for (Encoding format : formats) {
            for (Path launcher : launchers) {
                String topic = format.name().toLowerCase(Locale.ROOT) + "_" + (produced / records + 1);
                long plays = fill(broker, topic, format);
                List<String> command = new ArrayList<>(List.of(launcher.toString(), "send", "--json", "--until-end"));
                command.addAll(List.of("--kafka", broker, "--topic", topic, "--group", topic));
                command.addAll(List.of("--dir", cluster.toString()));
                command.addAll(format == Encoding.JSON ? List.of() : List.of("--schema-registry", registry));
                command.addAll(List.of(LAYOUT.split(" ")));
                Figures run = time(command, plays).put("topic", topic).put("launcher", launcher.toString());
                run.print();
                all.put(topic, run);
            }
        }
        all.print();
    }

    /** Every topic has new events. Returns how many of its records are plays. */
    private long fill(String broker, String topic, Encoding format) throws IOException {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                broker,
                "compression.type",
                "lz4",
                "batch.size",
                256 << 10,
                "linger.ms",
                50,
                "max.block.ms",
                300_000);
        long plays = 0;
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int i = 0; i < records; i++) {
                Play play = Play.of(produced++);
                plays += play.isPlay() ? 1 : 0;
                var _ = producer.send(new ProducerRecord<>(topic, format.encode(play)));
            }
        }
        return plays;
    }

    private Figures time(List<String> command, long plays) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Process connector = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Duration cpu = Duration.ZERO;
        while (!connector.waitFor(50, TimeUnit.MILLISECONDS)) {
            cpu = connector.info().totalCpuDuration().orElse(cpu);
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long counted =
                Json.MAPPER.readTree(connector.getInputStream()).path("counted").asLong(0);
        if (counted != plays) {
            throw new Failure("of %,d plays the cluster counted %,d".formatted(plays, counted));
        }
        return new Figures().put("records_per_s", records / seconds).put("cpu_ns_per_record", cpu.toNanos() / records);
    }

    private static HttpServer startRegistry() throws IOException {
        HttpServer registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        serve(registry, "/schemas/types", List.of(Encoding.values()));
        for (Encoding format : Encoding.values()) {
            serve(
                    registry,
                    "/schemas/ids/" + format.schemaId,
                    Map.of("schemaType", format.name(), "schema", format.schema));
        }
        registry.start();
        return registry;
    }

    private static void serve(HttpServer registry, String path, Object answer) {
        byte[] body = Json.write(answer);
        registry.createContext(path, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }
}
