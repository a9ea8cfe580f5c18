package hushcount.server.raft.host;

import hushcount.env.Environment;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Tuning;
import hushcount.server.store.FileCopier;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;

/**
 * What a {@link TestGroup} runs on: Ratis on this machine, or the simulation's model of it.
 *
 * @param root an empty directory
 */
public record Rig(Environment env, Path root, Hosts hosts) {
    public interface Hosts {
        RaftHost start(Path disk, Peers peers, FileCopier copier, Tuning tuning);
    }

    public static Rig ratis(Path root) {
        return new Rig(
                Environment.SYSTEM,
                root,
                (disk, peers, copier, tuning) -> new RatisHost(disk, peers, copier, new PrometheusRegistry(), tuning));
    }
}
