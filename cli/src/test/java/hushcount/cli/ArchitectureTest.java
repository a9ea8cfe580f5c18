package hushcount.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.KeyJudge;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.Access;
import hushcount.server.read.edition.Editions;
import hushcount.server.store.DayKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** Each of the server's packages may import only those after it. */
    private static final List<String> LAYERS = Stream.of(
                    "node",
                    "http",
                    "ingest",
                    "read",
                    "backup",
                    "control",
                    "counter",
                    "ledger",
                    "shuffle",
                    "raft",
                    "catalogue",
                    "admin",
                    "bucket",
                    "view",
                    "store",
                    "peer",
                    "tls",
                    "identity",
                    "settings")
            .map(name -> "hushcount.server." + name + "..")
            .toList();

    private static final JavaClasses PROGRAM = ProgramClasses.ALL;

    @Test
    void theServersImportsRunOneWay() {
        classes()
                .that()
                .resideInAPackage("hushcount.server.*..")
                .should()
                .resideInAnyPackage(LAYERS.toArray(String[]::new))
                .check(PROGRAM);
        for (int layer = 1; layer < LAYERS.size(); layer++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(LAYERS.subList(layer, LAYERS.size()).toArray(String[]::new))
                    .should()
                    .dependOnClassesThat()
                    .resideInAPackage(LAYERS.get(layer - 1))
                    .check(PROGRAM);
        }
    }

    @Test
    void theServersInnerPackagesHaveNoCycle() {
        slices().matching("hushcount.server.(**)").should().beFreeOfCycles().check(PROGRAM);
    }

    @Test
    void theCommandsPackagesHaveNoCycle() {
        slices().matching("hushcount.cli.(*)..").should().beFreeOfCycles().check(PROGRAM);
    }

    @Test
    void onlyTheRaftPackageKnowsRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackage("hushcount.server.raft..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(PROGRAM);
    }

    /** A read may span many editions of the catalogue, and goes wrong if it picks one of them by itself. */
    @Test
    void readsLearnOfADaysCatalogueOnlyFromTheirEditions() {
        noClasses()
                .that()
                .resideInAnyPackage("hushcount.server.read..", "hushcount.server.http..")
                .and()
                .resideOutsideOfPackage("hushcount.server.read.edition")
                .and()
                .doNotBelongToAnyOf(DayKeys.class)
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(KeyJudge.class)
                .orShould()
                .accessTargetWhere(isTo(Catalogue.class, "edition"))
                .orShould()
                .accessTargetWhere(isTo(DayKeys.class, "catalogue|catalogueOf"))
                .orShould()
                .accessTargetWhere(isTo(KeyFilter.class, "within"))
                .check(PROGRAM);
        noClasses()
                .that()
                .doNotBelongToAnyOf(Access.class, Editions.class)
                .should()
                .accessTargetWhere(isTo(Editions.class, "<init>|none"))
                .check(PROGRAM);
    }

    private static DescribedPredicate<JavaAccess<?>> isTo(Class<?> owner, String members) {
        return DescribedPredicate.describe(
                owner.getSimpleName() + "." + members,
                access -> access.getTargetOwner().isEquivalentTo(owner)
                        && access.getName().matches(members));
    }

    /** NullAway silently skips a package that is not marked. */
    @Test
    void everyPackageIsNullMarked() throws IOException {
        List<Path> packages;
        try (Stream<Path> files = Files.walk(Path.of(".."))) {
            packages = files.filter(file -> file.toString().matches("\\.\\./[^/]+/src/main/java/.*\\.java"))
                    .map(Path::getParent)
                    .distinct()
                    .toList();
        }
        assertThat(packages)
                .isNotEmpty()
                .allSatisfy(folder -> assertThat(folder.resolve("package-info.java"))
                        .content()
                        .contains("@NullMarked"));
    }
}
