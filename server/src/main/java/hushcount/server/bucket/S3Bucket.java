package hushcount.server.bucket;

import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A {@link Bucket} through Amazon's client. The region, the credentials and the mode of defaults are all given, since the client
 * would ask the cloud's metadata service for any that is not.
 */
public final class S3Bucket implements Bucket {
    private static final Logger LOG = LoggerFactory.getLogger(S3Bucket.class);
    private static final Duration TO_CONNECT = Duration.ofSeconds(3);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
    /** Only this ends a write to a store that has stopped reading. */
    private static final Duration FOR_REQUEST = Duration.ofSeconds(30);

    private static final Duration FOR_EACH_MEBIBYTE = Duration.ofSeconds(10);

    private interface Request<T> {
        T send();
    }

    /** @param isMarker whether it only records a deletion */
    private record Version(String key, String id, boolean isMarker, boolean isLatest) {}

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
                .overrideConfiguration(
                        own -> own.defaultProfileFile(ProfileFile.aggregator().build())
                                .apiCallTimeout(FOR_REQUEST)
                                .addExecutionInterceptor(new GoogleGenerations())
                                .addExecutionInterceptor(new WholeListings()))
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
            client
                    .listObjectsV2Paginator(
                            request -> request.bucket(address.bucket()).prefix(key(prefix)))
                    .contents()
                    .stream()
                    // Consoles and copying tools stand for a folder by an empty object.
                    .filter(object -> !object.key().endsWith("/"))
                    .forEach(object ->
                            sizes.put(object.key().substring(address.folder().length()), object.size()));
            return sizes;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        if (send("delete " + name, () -> leavesMarker(key(name), null))) {
            try {
                eraseIfDeleted(key(name));
            } catch (IOException e) {
                LOG.debug("The object is deleted, but its versions stay until its day expires", e);
            }
        }
    }

    @Override
    public NavigableSet<String> listEverKept(String prefix, String end) throws IOException {
        return versionsOf(key(prefix), key(end)).stream()
                .map(this::nameOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public void deleteAllVersions(String prefix) throws IOException {
        erase(versionsOf(key(prefix), key(prefix) + Character.MAX_VALUE));
    }

    @Override
    public int eraseDeleted(String prefix, Predicate<String> isUseless, int most) throws IOException {
        List<Version> markers = searchVersions(
                key(prefix),
                all -> all.filter(
                                version -> version.isMarker() && version.isLatest() && isUseless.test(nameOf(version)))
                        .limit(most));
        for (Version marker : markers) {
            eraseIfDeleted(marker.key());
        }
        return markers.size();
    }

    private void eraseIfDeleted(String key) throws IOException {
        List<Version> versions = versionsOf(key, key + Character.MIN_VALUE);
        if (versions.stream().anyMatch(version -> version.isMarker() && version.isLatest())) {
            erase(versions);
        }
    }

    /** Markers go last, since an object whose marker is gone is back. */
    private void erase(List<Version> versions) throws IOException {
        for (Version version : versions.stream()
                .sorted(Comparator.comparing(Version::isMarker))
                .toList()) {
            send("delete a version of " + version.key(), () -> leavesMarker(version.key(), version.id()));
        }
    }

    private boolean leavesMarker(String key, @Nullable String version) {
        try {
            return Boolean.TRUE.equals(client.deleteObject(
                            request -> request.bucket(address.bucket()).key(key).versionId(version))
                    .deleteMarker());
        } catch (S3Exception e) {
            // Amazon answers 204 if there is no such object, and Google 404.
            if (e.statusCode() == HttpURLConnection.HTTP_NOT_FOUND && !(e instanceof NoSuchBucketException)) {
                return false;
            }
            throw e;
        }
    }

    private List<Version> versionsOf(String keyPrefix, String endKey) throws IOException {
        return searchVersions(
                keyPrefix, all -> all.takeWhile(version -> version.key().compareTo(endKey) < 0));
    }

    /** The pages are fetched only as far as the search reads them. */
    private List<Version> searchVersions(String keyPrefix, UnaryOperator<Stream<Version>> search) throws IOException {
        return send("list the versions of " + keyPrefix, () -> {
            try {
                return search.apply(client
                                .listObjectVersionsPaginator(request ->
                                        request.bucket(address.bucket()).prefix(keyPrefix))
                                .stream()
                                .flatMap(S3Bucket::versionsOn))
                        .toList();
            } catch (S3Exception e) {
                if (e.statusCode() == HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                    // A store that knows no versions has kept none.
                    return List.of();
                }
                throw e;
            }
        });
    }

    private static Stream<Version> versionsOn(ListObjectVersionsResponse page) {
        return Stream.concat(
                        page.versions().stream()
                                .map(it -> new Version(
                                        it.key(), it.versionId(), false, Boolean.TRUE.equals(it.isLatest()))),
                        page.deleteMarkers().stream()
                                .map(it -> new Version(
                                        it.key(), it.versionId(), true, Boolean.TRUE.equals(it.isLatest()))))
                .sorted(Comparator.comparing(Version::key));
    }

    private String nameOf(Version version) {
        return version.key().substring(address.folder().length());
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

    /** Whether one of its methods failed because the keys do not allow the request. */
    public static boolean isDenial(IOException failure) {
        return failure.getCause() instanceof S3Exception refusal
                && refusal.statusCode() == HttpURLConnection.HTTP_FORBIDDEN;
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
