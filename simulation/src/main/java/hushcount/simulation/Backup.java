package hushcount.simulation;

import hushcount.server.cluster.DayBackups;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.Map;

/** The files of every closed day, in the order in which they must be restored. */
final class Backup {
    private final Map<String, byte[]> files = new LinkedHashMap<>();

    private Backup() {}

    static Backup take(Cluster cluster) throws InterruptedException {
        Backup backup = new Backup();
        DayBackups.Catalogue catalogue = cluster.insist(
                "the closed days",
                () -> cluster.any().ask(api -> api.services().backups.catalogue()));
        for (LocalDate day : catalogue.days()) {
            backup.export(cluster, day + ".plan");
            for (int shard = 0; shard < catalogue.counterShards(); shard++) {
                backup.export(cluster, day + "." + shard);
            }
        }
        return backup;
    }

    void restore(Cluster cluster) throws InterruptedException {
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            cluster.insist(
                    "restoring " + file.getKey(),
                    () -> cluster.any().ask(api -> {
                        api.services()
                                .backups
                                .restore(file.getKey(), new ByteArrayInputStream(file.getValue()), "operator");
                        return true;
                    }));
        }
    }

    private void export(Cluster cluster, String file) throws InterruptedException {
        files.put(
                file,
                cluster.insist(
                        "exporting " + file,
                        () -> cluster.any().ask(api -> {
                            ByteArrayOutputStream out = new ByteArrayOutputStream();
                            api.services().backups.export(file, out);
                            return out.toByteArray();
                        })));
    }
}
