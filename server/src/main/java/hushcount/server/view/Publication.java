package hushcount.server.view;

import java.util.List;

/** A published minute and each counter shard's digest at it, which vouch for its day up to that minute. */
public record Publication(int minute, List<Long> digests) {
    public Publication {
        digests = Digests.copyOf(digests);
    }

    public int counterShards() {
        return digests.size();
    }
}
