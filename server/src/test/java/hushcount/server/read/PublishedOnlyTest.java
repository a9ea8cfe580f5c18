package hushcount.server.read;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.noise.Publisher;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.tally.NewestMinute;
import org.junit.jupiter.api.Test;

class PublishedOnlyTest {
    @Test
    void theCodeThatAnswersAnalystsCannotNameAnExactCountOrASecret() {
        noClasses()
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "hushcount.server.ledger..", "hushcount.server.shuffle..", "hushcount.server.counter..")
                        .and(resideOutsideOfPackage("hushcount.server.counter.query"))
                        .or(belongToAnyOf(DaySecret.class, Publisher.class)))
                .orShould()
                .callMethod(DayPlan.class, "secret")
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("hushcount.server.read", "hushcount.server.http"));
    }

    @Test
    void theCodeThatAnswersPeersHoldsExactCountsOnlyInTheTypeThatHidesThem() {
        noClasses()
                .should()
                .dependOnClassesThat(belongToAnyOf(Run.class, Section.class, NewestMinute.class))
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("hushcount.server.counter.serve", "hushcount.server.counter.query"));
    }
}
