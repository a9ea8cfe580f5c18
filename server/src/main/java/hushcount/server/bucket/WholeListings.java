package hushcount.server.bucket;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.utils.StringUtils;

/**
 * Fails a listing at any page that neither ends it nor leads on. Amazon's paginators would take such a page for the last one, or ask
 * for it for ever. A missing name means "no such day, claim or mark" to every caller, so a part must never pass for the whole.
 */
final class WholeListings implements ExecutionInterceptor {
    private static final int USUAL_PAGE = 1000;

    @Override
    public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
        if (context.request() instanceof ListObjectsV2Request asked
                && context.response() instanceof ListObjectsV2Response page) {
            check(asked, page);
        } else if (context.request() instanceof ListObjectVersionsRequest asked
                && context.response() instanceof ListObjectVersionsResponse page) {
            check(asked, page);
        }
    }

    private static void check(ListObjectsV2Request asked, ListObjectsV2Response page) {
        String next = page.nextContinuationToken();
        require(
                StringUtils.isEmpty(next)
                        ? isLast(page.isTruncated(), page.contents().size(), page.maxKeys())
                        : !next.equals(asked.continuationToken()));
    }

    private static void check(ListObjectVersionsRequest asked, ListObjectVersionsResponse page) {
        boolean leadsOn = Boolean.TRUE.equals(page.isTruncated())
                && !StringUtils.isEmpty(page.nextKeyMarker())
                && !(page.nextKeyMarker().equals(asked.keyMarker())
                        && Objects.equals(page.nextVersionIdMarker(), asked.versionIdMarker()));
        int entries = page.versions().size() + page.deleteMarkers().size();
        require(leadsOn || isLast(page.isTruncated(), entries, page.maxKeys()));
    }

    /** A page that does not say is the last if it has room to spare. An empty one may be no listing at all, but a proxy's answer. */
    private static boolean isLast(@Nullable Boolean truncated, int entries, @Nullable Integer room) {
        return truncated == null ? entries > 0 && entries < Objects.requireNonNullElse(room, USUAL_PAGE) : !truncated;
    }

    private static void require(boolean endsOrLeadsOn) {
        if (!endsOrLeadsOn) {
            throw SdkClientException.create(
                    "the store's listing breaks off, and does not say where it goes on. Use a store that sends continuation tokens");
        }
    }
}
