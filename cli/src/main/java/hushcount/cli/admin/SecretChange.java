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
import java.util.Objects;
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
        if (distrustUnfinished(directory)) {
            System.out.println("An earlier change was not finished. Its secret is replaced too.");
        }
        write(api, directory, members);
        PrivateFiles.write(directory.admin().resolve(UNFINISHED), "");
        resume(api, directory);
    }

    /** Goes on with the secret that the operator has begun to hand out. */
    void resume(Api api, ClusterDirectory directory) throws IOException {
        Path unfinished = directory.admin().resolve(UNFINISHED);
        if (!Files.exists(unfinished) || !Files.exists(directory.joinSecretFile())) {
            throw new Failure(directory.admin()
                    + " holds no secret whose change is unfinished. Leave out --resume to write a new one.");
        }
        // Read first, since the operator may move the file as soon as it is named.
        Instant validFrom =
                JoinSecret.read(directory.joinSecretFile()).authority().validFrom();
        System.out.printf(
                "Give %s to every node that runs with --join. No restart is needed.%n", directory.joinSecretFile());
        retire(api, validFrom);
        Path trusted = Access.caFile(directory.root());
        directory.authority().retireDelegatesIn(trusted, validFrom);
        Files.deleteIfExists(unfinished);
        System.out.println(
                "The older secrets are refused from now on. 'hushcount admin audit' shows who has joined with them.");
        System.out.printf("Give %s to your clients again, so that they refuse them too.%n", trusted);
    }

    /** Keeps an unfinished change from being resumed, since its secret may have got out. Returns whether there was one. */
    static boolean distrustUnfinished(ClusterDirectory directory) throws IOException {
        return Files.deleteIfExists(directory.admin().resolve(UNFINISHED));
    }

    private static void write(Api api, ClusterDirectory directory, List<NodeAddress> members) throws IOException {
        if (directory.authority().forbidsDelegates()) {
            Path trusted = Access.caFile(directory.root());
            directory.authority().allowDelegatesIn(trusted);
            System.out.println(
                    trusted + " is renewed, with the same key. Give it to your clients before a node joins.");
        }
        // Certificates are dated to the second, and the cluster tells secrets apart by their dates.
        Deadline.sleep(Duration.ofSeconds(1));
        // This machine's clock may be wrong.
        Instant agreed = directory.template().genesis().onTestClock()
                ? null
                : api.status().clock();
        directory.writeJoinSecret(members, Objects.requireNonNullElseGet(agreed, Instant::now));
    }

    private void retire(Api api, Instant before) {
        Deadline deadline = Deadline.after(patience);
        String told = "";
        while (true) {
            Api.Response answer =
                    api.order("/v1/admin/retire-join-secrets", new AdminRequest.RetireJoinSecrets(before, now));
            if (answer.status() != 409) {
                answer.require();
                return;
            }
            String obstacle = answer.json().path("detail").asString("");
            if (deadline.passed()) {
                throw new Failure(
                        obstacle
                                + " The older secrets still work. Run 'hushcount admin new-join-secret --resume' to go on with the same new one.");
            }
            if (!obstacle.equals(told)) {
                System.out.println(obstacle);
                told = obstacle;
            }
            Deadline.sleep(Duration.ofSeconds(2));
        }
    }
}
