package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.admin.DayBackups;
import hushcount.server.store.BackupCipher;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The controller's file and those of every closed day, in the order in which they must be restored. */
final class Backup {
    /** It only seals backups, whose bytes no node acts on, so it need not come from the seed. */
    static final KeyPair AUTHORITY = newAuthority();

    private final Map<String, byte[]> files = new LinkedHashMap<>();

    private Backup() {}

    static Backup take(Cluster cluster) throws InterruptedException {
        Backup backup = new Backup();
        DayBackups.Contents contents = cluster.insist(
                "the closed days",
                () -> cluster.any().ask(api -> api.services().backups.contents()));
        backup.export(cluster, Objects.requireNonNull(contents.controller()));
        for (LocalDate day : contents.days()) {
            backup.export(cluster, day + ".plan");
            for (int shard = 0; shard < contents.counterShardsOf(day); shard++) {
                backup.export(cluster, day + "." + shard);
            }
        }
        return backup;
    }

    /** All that a halted cluster takes. */
    void restoreController(Cluster cluster) throws InterruptedException {
        restore(cluster, files.entrySet().stream().limit(1).toList());
    }

    void restore(Cluster cluster) throws InterruptedException {
        restore(cluster, files.entrySet());
    }

    private static void restore(Cluster cluster, Collection<Map.Entry<String, byte[]>> chosen)
            throws InterruptedException {
        for (Map.Entry<String, byte[]> file : chosen) {
            String firstRetained =
                    Minutes.formatDay(cluster.freshView().schedule().firstRetainedDay());
            if (!file.getKey().endsWith(DayBackups.CONTROLLER_SUFFIX)
                    && file.getKey().compareTo(firstRetained) < 0) {
                continue;
            }
            cluster.insist(
                    "restoring " + file.getKey(),
                    () -> cluster.any().ask(api -> {
                        byte[] key = BackupCipher.fileKey(
                                BackupCipher.encapsulation(new ByteArrayInputStream(file.getValue()))
                                        .orElseThrow(),
                                AUTHORITY.getPrivate());
                        return api.services()
                                .backups
                                .restore(
                                        new DayBackups.Upload(
                                                file.getKey(),
                                                HexFormat.of().formatHex(key),
                                                Cluster.OPERATOR,
                                                true,
                                                false,
                                                false,
                                                null),
                                        new ByteArrayInputStream(file.getValue()),
                                        _ -> {});
                    }));
        }
    }

    private static KeyPair newAuthority() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            return generator.generateKeyPair();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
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
