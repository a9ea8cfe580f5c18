package hushcount.cli.e2e.faults;

import hushcount.cli.e2e.Cli;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.LoopDisk;
import hushcount.fixtures.Prerequisite;
import hushcount.server.bucket.Bucket;
import hushcount.server.bucket.S3Bucket;
import hushcount.server.bucket.StoreCredentials;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/** A real server of S3's protocol on loopback, with one bucket: SeaweedFS, whose command {@code weed} must be on the PATH. */
public final class ObjectStore implements AutoCloseable {
    private static final Map<String, String> KEYS =
            Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", "secret");
    private static final String IDENTITIES = """
            {"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "secret"}],
                             "actions": ["Admin", "Read", "Write", "List"]}]}""";
    private static final List<String> PORT_OPTIONS = List.of(
            "s3.port",
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");

    public final String url;
    public final Bucket bucket;
    private final Process server;
    private final S3Client administrator;

    ObjectStore(Path work) throws IOException {
        this(work, FreePorts.find(1));
    }

    public ObjectStore(Path work, int port) throws IOException {
        Prerequisite.requireProgram("weed");
        Path home = Files.createDirectory(work.resolve("store"));
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "-logtostderr",
                "server",
                "-s3",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.raftHashicorp",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
                "-s3.config=" + Files.writeString(home.resolve("identities.json"), IDENTITIES)));
        PORT_OPTIONS.forEach(option -> command.add("-" + option + "=" + (port + PORT_OPTIONS.indexOf(option))));
        server = new ProcessBuilder(command)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("log").toFile())
                .start();
        url = "s3://backups/prod?endpoint=http://127.0.0.1:" + port;
        bucket = new S3Bucket(StoreAddress.parse(url), new StoreCredentials(KEYS::get, null));
        administrator = S3Bucket.clientFor(StoreAddress.parse(url), new StoreCredentials(KEYS::get, null));
        if (!Eventually.holdsWithin(Cli.PATIENCE, this::takesWrites)) {
            close();
            throw new IOException("SeaweedFS did not start; see " + home);
        }
    }

    public String settings() {
        return "store.url = \"" + url + "\"\n";
    }

    public static void giveCredentials(LocalNode node) throws IOException {
        Files.writeString(
                node.directory().storeCredentials(),
                "[default]\naws_access_key_id = test\naws_secret_access_key = secret\n");
    }

    public static Cli withCredentials(Cli cli) {
        Map<String, String> variables = new HashMap<>(cli.environment());
        variables.putAll(KEYS);
        return new Cli(cli.launcher(), cli.workDir(), variables);
    }

    public Set<String> names(String prefix) {
        try {
            return bucket.list(prefix).keySet();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> namesInFolder(String other) {
        return administrator.listObjectsV2(request -> request.bucket("backups").prefix(other + "/")).contents().stream()
                .map(object -> object.key())
                .toList();
    }

    void turnVersioningOn() {
        administrator.putBucketVersioning(
                request -> request.bucket("backups").versioningConfiguration(it -> it.status("Enabled")));
    }

    /** Leaves a delete marker over the old versions, as other programs do. */
    void hide(String name) {
        administrator.deleteObject(request -> request.bucket("backups").key("prod/" + name));
    }

    boolean hasVersionOf(String prefix) {
        ListObjectVersionsResponse kept = versionsOf(prefix);
        return !kept.versions().isEmpty() || !kept.deleteMarkers().isEmpty();
    }

    boolean hasDataOf(String prefix) {
        return !versionsOf(prefix).versions().isEmpty();
    }

    boolean hasDeleteMarkerIn(String prefix) {
        return !versionsOf(prefix).deleteMarkers().isEmpty();
    }

    private ListObjectVersionsResponse versionsOf(String prefix) {
        return administrator.listObjectVersions(
                request -> request.bucket("backups").prefix("prod/" + prefix));
    }

    /** It then takes connections, and answers none. */
    void pause() throws IOException {
        LoopDisk.run("kill -STOP " + server.pid());
    }

    void resume() throws IOException {
        LoopDisk.run("kill -CONT " + server.pid());
    }

    @Override
    public void close() {
        server.destroyForcibly().onExit().join();
    }

    /** An administrator's first write creates the bucket. SeaweedFS then holds the second back for up to 15 s. */
    private boolean takesWrites() {
        try {
            bucket.put("probe", new byte[1]);
            bucket.put("probe", new byte[1]);
            bucket.delete("probe");
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }
}
