package hushcount.server.shuffle.feed;

/** What a delivery says to one {@link Ask}. */
sealed interface Reply permits Rows, Reply.NoRows {
    enum NoRows implements Reply {
        /** This copy cannot be reached, has no outbox or leader, or is behind. Another may help. */
        REFUSED,
        TRIMMED,
        DIVERGED
    }
}
