package hushcount.server.raft.run;

import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.LogSegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults do not suit a dozen busy groups on a small machine. */
final class RatisSettings {
    private static final int CAUGHT_UP_ENTRIES = 32;
    private static final Duration NEVER = Duration.ofDays(365);

    private RatisSettings() {}

    static RaftProperties of(Path directory, Tuning tuning) {
        var properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new PeerTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, time(tuning.electionTimeout()));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, time(tuning.longestElectionTimeout()));
        RaftServerConfigKeys.setStagingTimeout(properties, time(tuning.voteTimeout()));
        RaftServerConfigKeys.setStagingCatchupGap(properties, CAUGHT_UP_ENTRIES);
        // By default a long pause of the process closes the server, and a shorter one ends its lead whatever the
        // time-outs.
        RaftServerConfigKeys.setCloseThreshold(properties, time(NEVER));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, time(NEVER));

        // Proposals sets the limits. Ratis leaks a permit with each refusal, and in the end would refuse everything.
        RaftServerConfigKeys.Write.setElementLimit(properties, Integer.MAX_VALUE);
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("1000TB"));
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, time(Duration.ofSeconds(1)));

        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(LogSegment.MOST_RECORD_BYTES));
        Log.setLogMetadataEnabled(properties, false);
        Log.setAppendEntriesComposeEnabled(properties, false);
        return properties;
    }

    static TimeDuration time(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
