package hushcount.server.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;

/**
 * Lets Amazon's client list and delete versions on Google Cloud Storage, which calls them generations. A listing's generation becomes
 * a version id such as {@code generation:17}, and a request with such an id is put back into Google's words. Other stores are not affected.
 */
final class GoogleGenerations implements ExecutionInterceptor {
    private static final String TAG = "generation:";

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        return context.request() instanceof ListObjectVersionsRequest
                ? context.responseBody().map(GoogleGenerations::inAmazonsWords)
                : context.responseBody();
    }

    @Override
    public SdkHttpRequest modifyHttpRequest(Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
        SdkHttpRequest request = context.httpRequest();
        SdkHttpRequest.Builder changed = request.toBuilder();
        generationIn(request, "versionId")
                .ifPresent(generation ->
                        changed.removeQueryParameter("versionId").putRawQueryParameter("generation", generation));
        generationIn(request, "version-id-marker")
                .ifPresent(generation -> changed.removeQueryParameter("version-id-marker")
                        .removeQueryParameter("key-marker")
                        .putRawQueryParameter("generation-marker", generation)
                        .putRawQueryParameter("marker", request.firstMatchingRawQueryParameters("key-marker")));
        return changed.build();
    }

    private static Optional<String> generationIn(SdkHttpRequest request, String parameter) {
        return request.firstMatchingRawQueryParameter(parameter)
                .filter(id -> id.startsWith(TAG))
                .map(id -> id.substring(TAG.length()));
    }

    /** An object's name cannot be mistaken for an element, since XML escapes its brackets. */
    private static InputStream inAmazonsWords(InputStream listing) {
        try (listing) {
            return new ByteArrayInputStream(new String(listing.readAllBytes(), UTF_8)
                    .replaceAll("<Generation>(\\d+)</Generation>", "<VersionId>" + TAG + "$1</VersionId>")
                    .replaceAll(
                            "<NextGenerationMarker>(\\d+)</NextGenerationMarker>",
                            "<NextVersionIdMarker>" + TAG + "$1</NextVersionIdMarker>")
                    .replace("NextMarker>", "NextKeyMarker>")
                    .getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
