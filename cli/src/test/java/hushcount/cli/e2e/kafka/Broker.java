package hushcount.cli.e2e.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.jose4j.jwk.EcJwkGenerator;
import org.jose4j.jwk.EllipticCurveJsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.keys.EllipticCurves;
import org.jose4j.lang.JoseException;

/** A real Kafka broker on loopback, as a process of its own. Its clients must log in by SASL. */
public final class Broker implements AutoCloseable {
    static final String OAUTH_LOGIN = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required";

    private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule required";

    public final String address;
    private final Path home;
    private final ProcessBuilder command;
    private Process process;
    private final EllipticCurveJsonWebKey issuerKey;

    /** Returns at once. Kafka's clients wait for it. */
    public Broker(Path home) throws IOException, JoseException {
        this.home = home;
        issuerKey = EcJwkGenerator.generateJwk(EllipticCurves.P256);
        issuerKey.setKeyId("only");
        URI publicKeys = Files.writeString(home.resolve("jwks.json"), new JsonWebKeySet(issuerKey).toJson())
                .toUri();
        int port = FreePorts.find(1);
        address = "127.0.0.1:" + port;
        Path settings = Files.writeString(home.resolve("server.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=CLIENT://%1$s,CONTROLLER://%2$s,INNER://%3$s
                listener.security.protocol.map=CLIENT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT,INNER:PLAINTEXT
                inter.broker.listener.name=INNER
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s
                sasl.enabled.mechanisms=PLAIN,OAUTHBEARER
                listener.name.client.oauthbearer.sasl.jaas.config=%6$s;
                listener.name.client.oauthbearer.sasl.server.callback.handler.class=%7$s
                sasl.oauthbearer.jwks.endpoint.url=%8$s
                sasl.oauthbearer.expected.audience=kafka
                sasl.oauthbearer.expected.issuer=test
                listener.name.client.plain.sasl.jaas.config=%4$s user_test="secret";
                log.dirs=%5$s
                group.initial.rebalance.delay.ms=0
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                log.cleaner.dedupe.buffer.size=2097152
                """.formatted(
                        address,
                        "127.0.0.1:" + (port + 1),
                        "127.0.0.1:" + (port + 2),
                        LOGIN,
                        home.resolve("kafka"),
                        OAUTH_LOGIN,
                        OAuthBearerValidatorCallbackHandler.class.getName(),
                        publicKeys));
        command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        LocalCluster.QUICK_START,
                        "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + publicKeys,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Broker.class.getName(),
                        settings.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        home.resolve("kafka.log").toFile()));
        process = command.start();
    }

    public static void main(String[] arguments) {
        String[] format = {"format", "-t", "hushcount-test-0000000", "-c", arguments[0], "--ignore-formatted"};
        if (kafka.tools.StorageTool.execute(format, System.out) == 0) {
            kafka.Kafka.main(arguments);
        }
    }

    long logBytes(TopicPartition partition) throws IOException {
        return Files.size(logOf(partition));
    }

    /** Kills it, and starts it with only so much of these partitions' logs, as after a power cut. */
    void crash(Map<TopicPartition, Long> keptBytes) throws IOException {
        close();
        for (Map.Entry<TopicPartition, Long> kept : keptBytes.entrySet()) {
            try (FileChannel log = FileChannel.open(logOf(kept.getKey()), StandardOpenOption.WRITE)) {
                log.truncate(kept.getValue());
            }
        }
        process = command.start();
    }

    private Path logOf(TopicPartition partition) {
        return home.resolve("kafka", partition.toString(), "0".repeat(20) + ".log");
    }

    /** Sends it STOP or CONT. */
    void signal(String name) throws IOException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
        assertThat(kill.onExit().join().exitValue()).isZero();
    }

    public static Map<String, String> login(String password) {
        return Map.of(
                "security.protocol", "SASL_PLAINTEXT",
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config", LOGIN + " username=\"test\" password=\"" + password + "\";");
    }

    /** What an OAuth server that the broker trusts would issue. */
    String accessToken() throws JoseException {
        JwtClaims claims = new JwtClaims();
        claims.setIssuer("test");
        claims.setSubject("test");
        claims.setAudience("kafka");
        claims.setIssuedAtToNow();
        claims.setExpirationTimeMinutesInTheFuture(60);
        JsonWebSignature token = new JsonWebSignature();
        token.setPayload(claims.toJson());
        token.setKey(issuerKey.getPrivateKey());
        token.setKeyIdHeaderValue(issuerKey.getKeyId());
        token.setAlgorithmHeaderValue("ES256");
        return token.getCompactSerialization();
    }

    public Map<String, Object> client(Map<String, ?> more) {
        Map<String, Object> properties = new HashMap<>(more);
        properties.putAll(login("secret"));
        properties.put("bootstrap.servers", address);
        return properties;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
