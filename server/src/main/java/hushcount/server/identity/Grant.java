package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How an analyst's token differs from the usual one.
 *
 * @param rate reads a second on each node; null for the default
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Grant(@Nullable Integer rate) {
    public static final Grant USUAL = new Grant(null);

    public Grant {
        if (rate != null && rate < 1) {
            throw new IllegalArgumentException("a token's rate is at least 1 read a second");
        }
    }

    public Grant atRate(@Nullable Integer readsPerSecond) {
        return new Grant(readsPerSecond);
    }
}
