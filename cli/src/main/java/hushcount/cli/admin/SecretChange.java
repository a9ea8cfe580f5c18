package hushcount.cli.admin;

import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.JoinSecret;
import hushcount.cli.setup.PrivateFiles;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Option;

/** Replaces the join secret: it writes a new one, waits until the nodes have it, and then has the cluster refuse all older ones. */
final class SecretChange {
    private static final String UNFINISHED = "join-secret.unfinished";

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            defaultValue = "30m",
            description = "How long the nodes may take to get the new secret (default: 30m).")
    Duration patience = Duration.ZERO;

    @Option(
            names = "--now",
            description = "Retire the old secrets at once. Nodes that use one are cut off until they have the new one.")
    boolean now;

    void run(Api api, ClusterDirectory directory, List<NodeAddress> members) throws IOException {
        // Repeating the command must go on with the secret that the operator has begun to hand out.
        Path unfinished = directory.admin().resolve(UNFINISHED);
        boolean isFirst = !Files.exists(directory.joinSecretFile());
        if (isFirst || !Files.exists(unfinished)) {
            write(directory, members);
            PrivateFiles.write(unfinished, "");
        }
        System.out.printf(
                "Give %s to every node that runs with --join. No restart is needed.%n", directory.joinSecretFile());
        retire(api, JoinSecret.read(directory.joinSecretFile()).authority().validFrom());
        Files.delete(unfinished);
        if (!isFirst) {
            System.out.println(
                    "The older secrets are refused from now on. 'hushcount admin audit' shows who has joined with them.");
        }
    }

    /** Makes the next run start over, since a node that is revoked now may have been given the unfinished secret. */
    static void distrustUnfinished(ClusterDirectory directory) throws IOException {
        Files.deleteIfExists(directory.admin().resolve(UNFINISHED));
    }

    private static void write(ClusterDirectory directory, List<NodeAddress> members) throws IOException {
        if (directory.authority().forbidsDelegates()) {
            Path trusted = Access.caFile(directory.root());
            directory.authority().allowDelegatesIn(trusted);
            System.out.println(
                    trusted + " is renewed, with the same key. Give it to your clients before a node joins.");
        }
        // Certificates are dated to the second, and the cluster tells secrets apart by their dates.
        Deadline.sleep(Duration.ofSeconds(1));
        directory.writeJoinSecret(members);
    }

    private void retire(Api api, Instant before) {
        Deadline deadline = Deadline.after(patience);
        String told = "";
        while (true) {
            Api.Response answer =
                    api.query("/v1/admin/retire-join-secrets", new AdminRequest.RetireJoinSecrets(before, now));
            if (answer.status() != 409) {
                answer.require();
                return;
            }
            String obstacle = answer.json().path("detail").asString("");
            if (deadline.passed()) {
                throw new Failure(
                        obstacle
                                + " The older secrets still work. Run 'hushcount admin new-join-secret' to go on with the same new one.");
            }
            if (!obstacle.equals(told)) {
                System.out.println(obstacle);
                told = obstacle;
            }
            Deadline.sleep(Duration.ofSeconds(2));
        }
    }
}
