package hushcount.server.bucket;

import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A {@link Bucket} through Amazon's client. The region, the credentials and the mode of defaults are all given, since the client
 * would ask the cloud's metadata service for any that is not.
 */
public final class S3Bucket implements Bucket {
    private static final Duration TO_CONNECT = Duration.ofSeconds(3);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
    /** Only this ends a write to a store that has stopped reading. */
    private static final Duration FOR_REQUEST = Duration.ofSeconds(30);

    private static final Duration FOR_EACH_MEBIBYTE = Duration.ofSeconds(10);

    private interface Request<T> {
        T send();
    }

    private final StoreAddress address;
    private final S3Client client;

    public S3Bucket(StoreAddress address, StoreCredentials credentials) {
        this.address = address;
        client = clientFor(address, credentials);
    }

    public static S3Client clientFor(StoreAddress address, StoreCredentials credentials) {
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(address.region()))
                .credentialsProvider(credentials::read)
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(own ->
                        own.defaultProfileFile(ProfileFile.aggregator().build()).apiCallTimeout(FOR_REQUEST))
                // Many stores know neither Amazon's newer checksums nor its chunks. All check an MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(TO_CONNECT)
                        .socketTimeout(LONGEST_SILENCE));
        if (address.endpoint() != null) {
            builder.endpointOverride(address.endpoint()).forcePathStyle(true);
        }
        return builder.build();
    }

    @Override
    public void put(String name, byte[] content) throws IOException {
        put(name, RequestBody.fromBytes(content), content.length, Md5Utils.md5AsBase64(content));
    }

    @Override
    public void put(String name, Path content) throws IOException {
        try (InputStream in = Files.newInputStream(content)) {
            put(name, RequestBody.fromFile(content), Files.size(content), Md5Utils.md5AsBase64(in));
        }
    }

    private void put(String name, RequestBody body, long bytes, String md5) throws IOException {
        Duration patience = FOR_REQUEST.plus(FOR_EACH_MEBIBYTE.multipliedBy(bytes >> 20));
        send(
                "write " + name,
                () -> client.putObject(
                        request -> request.bucket(address.bucket())
                                .key(key(name))
                                .contentMD5(md5)
                                .overrideConfiguration(own -> own.apiCallTimeout(patience)),
                        body));
    }

    @Override
    public InputStream get(String name) throws IOException {
        return send(
                "read " + name,
                () -> client.getObject(
                        request -> request.bucket(address.bucket()).key(key(name))));
    }

    @Override
    public NavigableMap<String, Long> list(String prefix) throws IOException {
        return send("list the objects", () -> {
            NavigableMap<String, Long> sizes = new TreeMap<>();
            client.listObjectsV2Paginator(
                            request -> request.bucket(address.bucket()).prefix(key(prefix)))
                    .contents()
                    .forEach(object ->
                            sizes.put(object.key().substring(address.folder().length()), object.size()));
            return sizes;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        send(
                "delete " + name,
                () -> client.deleteObject(
                        request -> request.bucket(address.bucket()).key(key(name))));
    }

    @Override
    public NavigableSet<String> listEverKept(String prefix, String end) throws IOException {
        return send("list the versions of " + prefix, () -> versionsOf(prefix, end)).stream()
                .map(version -> version.key().substring(address.folder().length()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void deleteAllVersions(String prefix) throws IOException {
        for (ObjectVersion version :
                send("list the versions of " + prefix, () -> versionsOf(prefix, prefix + Character.MAX_VALUE))) {
            send(
                    "delete a version of " + version.key(),
                    () -> client.deleteObject(request ->
                            request.bucket(address.bucket()).key(version.key()).versionId(version.versionId())));
        }
    }

    private List<ObjectVersion> versionsOf(String prefix, String end) {
        try {
            return client
                    .listObjectVersionsPaginator(
                            request -> request.bucket(address.bucket()).prefix(key(prefix)))
                    .versions()
                    .stream()
                    .takeWhile(version -> version.key().compareTo(key(end)) < 0)
                    .toList();
        } catch (S3Exception e) {
            if (e.statusCode() == HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                // A store that knows no versions has kept none.
                return List.of();
            }
            throw e;
        }
    }

    @Override
    public boolean has(String name) throws IOException {
        return send("look for " + name, () -> {
            try {
                client.headObject(request -> request.bucket(address.bucket()).key(key(name)));
                return true;
            } catch (NoSuchKeyException e) {
                return false;
            }
        });
    }

    private String key(String name) {
        return address.folder() + name;
    }

    private <T> T send(String action, Request<T> request) throws IOException {
        try {
            return request.send();
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(
                    "cannot %s in s3://%s/%s: %s".formatted(action, address.bucket(), address.folder(), reason(e)), e);
        }
    }

    private static String reason(RuntimeException failure) {
        return switch (failure) {
            case S3Exception refusal ->
                "%s (HTTP %d)"
                        .formatted(
                                Objects.requireNonNullElse(
                                        refusal.awsErrorDetails().errorMessage(), "refused"),
                                refusal.statusCode());
            case SdkException unsent -> unsent.rawMessage();
            default -> String.valueOf(failure.getMessage());
        };
    }
}
