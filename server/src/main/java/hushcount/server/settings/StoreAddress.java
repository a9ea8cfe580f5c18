package hushcount.server.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder in an object store that speaks S3's protocol, written as {@code s3://BUCKET/FOLDER?region=REGION&endpoint=URL}. Nothing
 * about it is discovered from the machine, so it means the same on every node and to every command.
 *
 * @param folder empty, or ending in a slash
 * @param endpoint null for Amazon's own
 */
public record StoreAddress(
        String bucket,
        String folder,
        String region,
        @Nullable URI endpoint) {
    private static final Pattern FORM =
            Pattern.compile("(?i:s3)://([a-z0-9][a-z0-9._-]{1,61}[a-z0-9])(/[^?#\\p{Cntrl}]*)?(?:\\?(.*))?");
    /** Stores that have no regions take this one in signatures. */
    private static final String USUAL_REGION = "us-east-1";

    public static boolean isMeantBy(String text) {
        return text.strip().toLowerCase(Locale.ROOT).startsWith("s3://");
    }

    /** Throws {@link IllegalArgumentException}. Its message leaves the text out, since people put credentials into addresses. */
    @JsonCreator
    public static StoreAddress parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a store's address is s3://BUCKET/FOLDER?region=REGION, with a bucket in lower case and no credentials");
        }
        Map<String, String> options = options(Objects.requireNonNullElse(parts.group(3), ""));
        String region = options.getOrDefault("region", USUAL_REGION);
        if (options.isEmpty() || !region.matches("[\\w-]+")) {
            throw new IllegalArgumentException(
                    "a store's address must end in its region, such as ?region=eu-west-1, or for another store than Amazon's in ?endpoint=https://HOST");
        }
        String endpoint = options.get("endpoint");
        return new StoreAddress(
                parts.group(1),
                folder(Objects.requireNonNullElse(parts.group(2), "")),
                region,
                endpoint == null ? null : endpoint(endpoint));
    }

    /** One bucket may be reached under several endpoints, from inside and outside a network. */
    public boolean namesSameFolderAs(StoreAddress other) {
        return bucket.equals(other.bucket) && folder.equals(other.folder);
    }

    @JsonValue
    @Override
    public String toString() {
        String place = "s3://" + bucket + "/" + folder;
        if (endpoint == null) {
            return place + "?region=" + region;
        }
        return place + "?endpoint=" + endpoint + (region.equals(USUAL_REGION) ? "" : "&region=" + region);
    }

    private static String folder(String path) {
        List<String> names =
                Stream.of(path.split("/")).filter(name -> !name.isEmpty()).toList();
        if (names.contains(".") || names.contains("..")) {
            throw new IllegalArgumentException("a store's folder cannot be named . or ..");
        }
        return names.stream().map(name -> name + "/").collect(Collectors.joining());
    }

    private static Map<String, String> options(String query) {
        Map<String, String> options = new HashMap<>();
        Stream.of(query.split("&"))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split("=", 2))
                .forEach(pair -> {
                    if (pair.length < 2
                            || !Set.of("region", "endpoint").contains(pair[0])
                            || options.put(pair[0], URLDecoder.decode(pair[1], UTF_8)) != null) {
                        throw new IllegalArgumentException(
                                "a store's address takes only region=REGION and endpoint=URL, once each");
                    }
                });
        return options;
    }

    private static URI endpoint(String text) {
        try {
            URI url = new URI(text.replaceFirst("/+$", ""));
            if (url.getHost() != null && text.matches("https?://[^/?#@]+/*")) {
                return url;
            }
        } catch (URISyntaxException e) {
            // Reported below.
        }
        throw new IllegalArgumentException(
                "a store's endpoint is https://HOST or http://HOST, with an optional port and nothing else");
    }
}
