package hushcount.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import org.junit.jupiter.api.Test;

/** Keeps the machine out of the pure parts, and behind an {@code Environment} in all that the simulation runs. */
class EnvironmentRulesTest {
    private static final DescribedPredicate<JavaClass> PURE = resideInAnyPackage(
                    "hushcount.privacy..",
                    "hushcount.server.ledger.protocol..",
                    "hushcount.server.ledger.state..",
                    "hushcount.server.ledger.legacy.judge..",
                    "hushcount.server.ledger.legacy.table..",
                    "hushcount.server.counter.tally..")
            .or(
                    nameMatching(
                            ".*\\.control\\.\\w+\\.(Administration|Agreement|Calendar|NodeReports|Diagnosis|Planner|CounterPlanner|Mover|Placements)(\\$.*)?"));

    private static final DescribedPredicate<JavaClass> SIMULATED = resideInAnyPackage(
                    "hushcount.server..", "hushcount.client..")
            .and(
                    DescribedPredicate.not(
                            nameMatching(
                                    ".*\\.server\\.(raft|http|peer|tls|bucket)\\..*"
                                            + "|.*\\.node\\.(Node|NodeMetrics|ProducerPort)(\\$.*)?"
                                            + "|.*\\.client\\.(HushcountClient|NetworkTransport|HttpRoutes|WatermarkTimer|Backpressure)(\\$.*)?")));

    private static final JavaClasses PROGRAM = ProgramClasses.ALL;

    @Test
    void thePurePartsHaveNoClockThreadFileOrSocket() {
        noClasses()
                .that(PURE)
                .should()
                .dependOnClassesThat(
                        resideInAnyPackage(
                                        "hushcount.env..",
                                        "hushcount.server.peer..",
                                        "java.nio.file..",
                                        "java.nio.channels..",
                                        "java.net..")
                                .or(
                                        nameMatching(
                                                "java\\.lang\\.Thread|java\\.io\\.File|java\\.util\\.concurrent\\.(Executor.*|CompletableFuture)")))
                .orShould()
                .accessTargetWhere(uses("java.lang.System.(nanoTime|currentTimeMillis)|java.time.\\w+.now"))
                .check(PROGRAM);
    }

    @Test
    void timeComesFromTheEnvironment() {
        forbid(
                SIMULATED,
                "java.lang.System.(nanoTime|currentTimeMillis)"
                        + "|java.time.\\w+.(now|system\\w*)"
                        + "|hushcount.env.Environment.SYSTEM"
                        + "|java.lang.(Thread.sleep|Object.wait)"
                        + "|java.util.concurrent.(locks.LockSupport.park(Nanos|Until)|TimeUnit.(sleep|timed\\w+))"
                        + "|java.util.concurrent.\\w+.(orTimeout|completeOnTimeout|delayedExecutor)"
                        + "|java.util.concurrent.[\\w.]+\\(.*TimeUnit\\)");
    }

    @Test
    void threadsComeFromTheEnvironment() {
        forbid(
                SIMULATED,
                "java.lang.Thread.(<init>|ofPlatform|ofVirtual|startVirtualThread)"
                        + "|hushcount.env.Urgency.daemons"
                        + "|java.util.concurrent.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor).[\\w<>]+"
                        + "|java.util.concurrent.\\w+.\\w+Async\\((?!.*Executor\\)).*"
                        + "|java.util.[\\w.]+.parallel\\w*"
                        + "|java.lang.Runtime.availableProcessors");
    }

    /** The exceptions make a new cluster's keys, salt backups, and even out the page cache's timing. */
    @Test
    void chanceComesFromTheEnvironment() {
        forbid(
                SIMULATED.and(
                        DescribedPredicate.not(nameMatching(".*\\.(Genesis|Token|AuthenticatedStream|ColdPages)"))),
                "java.security.SecureRandom.<init>|java.util.concurrent.ThreadLocalRandom.current|java.util.UUID.randomUUID"
                        + "|java.lang.Math.random|java.util.\\w*Random.<init>\\(\\)|java.util.Collections.shuffle\\(java.util.List\\)");
    }

    @Test
    void filesAndConnectionsAreHandedIn() {
        forbid(
                SIMULATED,
                "java.nio.file.(Path.of|Path.toFile|Paths.get)|java.io.File\\w*.<init>|hushcount.rpc.Rpc(Server|Connection).<init>|java.net.\\w*Socket.<init>");
    }

    private static void forbid(DescribedPredicate<JavaClass> classes, String members) {
        noClasses().that(classes).should().accessTargetWhere(uses(members)).check(PROGRAM);
    }

    /** The pattern is of a member's full name, with or without its parameters. */
    private static DescribedPredicate<JavaAccess<?>> uses(String members) {
        return describe(
                "it is one of " + members,
                access -> access.getTarget().getFullName().matches("(" + members + ")(\\(.*)?"));
    }
}
