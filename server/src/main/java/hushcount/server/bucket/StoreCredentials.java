package hushcount.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * The keys that the operator has given, in Amazon's usual variables or file format. The file is read for each request, so new
 * keys need no restart. It may hold only keys: no role is assumed, and no program is run.
 *
 * @param usualFile read if the variables name neither keys nor a file
 */
public record StoreCredentials(
        Function<String, @Nullable String> variables,
        @Nullable Path usualFile) {
    AwsCredentials read() {
        return keysIn(name -> variables.apply(name.toUpperCase(Locale.ROOT))).orElseGet(this::readFile);
    }

    private AwsCredentials readFile() {
        Path file = given(variables, "AWS_SHARED_CREDENTIALS_FILE")
                .map(Path::of)
                .or(() -> Optional.ofNullable(usualFile).filter(Files::exists))
                .orElseThrow(() -> SdkClientException.create(
                        "there are no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
                                + (usualFile == null ? "AWS_SHARED_CREDENTIALS_FILE" : "write " + usualFile)));
        String profile = given(variables, "AWS_PROFILE").orElse("default");
        return keysIn(profileIn(file, profile)::get)
                .orElseThrow(() -> SdkClientException.create(
                        file + " needs aws_access_key_id and aws_secret_access_key under the line [" + profile + "]"));
    }

    private static Map<String, String> profileIn(Path file, String profile) {
        try {
            // Some editors start a file with a byte-order mark.
            String text = Files.readString(file).replaceFirst("^\\x{FEFF}", "");
            return ProfileFile.builder()
                    .content(new ByteArrayInputStream(text.getBytes(UTF_8)))
                    .type(ProfileFile.Type.CREDENTIALS)
                    .build()
                    .profile(profile)
                    .map(Profile::properties)
                    .orElse(Map.of());
        } catch (IOException e) {
            throw SdkClientException.create("the credentials in " + file + " cannot be read");
        } catch (IllegalArgumentException malformed) {
            return Map.of();
        }
    }

    private static Optional<AwsCredentials> keysIn(Function<String, @Nullable String> values) {
        return given(values, "aws_access_key_id")
                .flatMap(id -> given(values, "aws_secret_access_key")
                        .map(secret -> given(values, "aws_session_token")
                                .<AwsCredentials>map(token -> AwsSessionCredentials.create(id, secret, token))
                                .orElseGet(() -> AwsBasicCredentials.create(id, secret))));
    }

    private static Optional<String> given(Function<String, @Nullable String> values, String name) {
        return Optional.ofNullable(values.apply(name)).map(String::strip).filter(value -> !value.isEmpty());
    }
}
