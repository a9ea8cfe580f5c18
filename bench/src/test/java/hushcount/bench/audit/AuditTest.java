package hushcount.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.Delays;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The short form of {@code bench/run audit}. */
class AuditTest {
    private static final Audit ONE_PLAY = new Audit(Scenario.ONE_PLAY);

    @Test
    void theAttackComesCloseToTheClaimAndStaysUnderIt() {
        Audit.Outcome outcome = ONE_PLAY.run(Bug.NONE, 4_000, 1);
        assertThat(outcome.measured().epsilon()).isBetween(1.0, 2.0);
        assertThat(outcome.measured().shift()).isBetween(0.75 * ONE_PLAY.allowedShift(), outcome.exactShift());
        assertThat(outcome.exactShift()).isBetween(0.99 * ONE_PLAY.allowedShift(), ONE_PLAY.allowedShift());
    }

    @ParameterizedTest
    @CsvSource({
        "SMALL_NOISE, 2000",
        "FRESH_NOISE, 2000",
        "CAP_OFF_BY_ONE, 4000",
        "FORGOTTEN_CAPS, 2000",
        "LOW_THRESHOLD, 200"
    })
    void theTrialsCatchAPlantedBug(Bug bug, int keys) {
        assertThat(ONE_PLAY.run(bug, keys, 1).measured().shift()).isGreaterThan(ONE_PLAY.allowedShift());
    }

    @Test
    void atTheDefaultsTheWorstListenerFitsTheBudgetAndOneMorePointDoesNot() {
        Audit defaults = new Audit(Scenario.DEFAULTS);
        assertThat(defaults.attack(Bug.NONE).shift())
                .isBetween(0.99 * defaults.allowedShift(), defaults.allowedShift());
        assertThat(defaults.attack(Bug.CAP_OFF_BY_ONE).shift()).isGreaterThan(defaults.allowedShift());
    }

    @Test
    void delaysThatArePricedForOneEventPassTheBudget() {
        Audit defaults = new Audit(Scenario.DEFAULTS);
        assertThat(defaults.attack(Bug.DELAYS_PRICED_FOR_ONE_EVENT).shift()).isGreaterThan(defaults.allowedShift());
    }

    /** Without her note the worst listener would stay 1% short of the budget, and this bug would fit it. */
    @Test
    void aNotedListenerFitsTheBudgetOnlyIfHerNoteIsPriced() {
        Audit defaults = new Audit(Scenario.DEFAULTS);
        assertThat(defaults.attack(Bug.NOTES_NOT_PRICED).shift()).isGreaterThan(defaults.allowedShift());
    }

    @Test
    void aListenerWhoFillsAllSixTiersFitsTheBudgetOnlyIfTheSixthIsPriced() {
        Audit filling = new Audit(Scenario.FILLING);
        assertThat(filling.attack(Bug.NONE).shift()).isBetween(0.99 * filling.allowedShift(), filling.allowedShift());
        assertThat(filling.attack(Bug.FILLING_TIER_NOT_PRICED).shift()).isGreaterThan(filling.allowedShift());
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE_PLAY", "DEFAULTS"})
    void theWorstListenerSpendsTheDelaysShareAndNoMore(Scenario scenario) {
        Audit audit = new Audit(scenario);
        Attack attack = audit.attack(Bug.NONE);
        double share =
                (Math.pow(attack.shift(), 2) - Math.pow(attack.shiftOfScores(), 2)) / Math.pow(audit.allowedShift(), 2);
        assertThat(share).isBetween(0.99 * Delays.SHARE, Delays.SHARE);
    }

    /** Pacing puts some of its points off, so it gets less close. */
    @ParameterizedTest
    @EnumSource(names = {"SELF_SET", "PREFERRED"})
    void underSelfSetCapsThatListenerFitsTheBudgetToo(Scenario scenario) {
        Audit selfSet = new Audit(scenario);
        assertThat(selfSet.attack(Bug.NONE).shift()).isBetween(0.85 * selfSet.allowedShift(), selfSet.allowedShift());
    }

    @Test
    void aListenerWhoSpendsAllAfterARiseFitsTheBudgetOnlyIfTheNoiseRisesToo() {
        Audit rising = new Audit(Scenario.RISING);
        Audit.Outcome sound = rising.run(Bug.NONE, 8000, 1);
        Audit.Outcome planted = rising.run(Bug.RISE_WITHOUT_NOISE, 8000, 1);
        assertThat(rising.refutes(sound)).isFalse();
        assertThat(sound.exactShift()).isGreaterThan(0.9 * rising.allowedShift());
        assertThat(rising.refutes(planted)).isTrue();
    }

    @Test
    void aListenerOfPricedKeysFitsTheBudgetOnlyIfTheLedgerChargesThePrices() {
        Audit priced = new Audit(Scenario.PRICED);
        Audit.Outcome sound = priced.run(Bug.NONE, 8000, 1);
        Audit.Outcome planted = priced.run(Bug.PRICE_NOT_CHARGED, 2000, 1);
        assertThat(priced.refutes(sound)).isFalse();
        assertThat(sound.exactShift()).isGreaterThan(0.99 * priced.allowedShift());
        assertThat(sound.measured().shift()).isGreaterThan(0.7 * priced.allowedShift());
        assertThat(priced.refutes(planted)).isTrue();
    }

    /** The answers are scipy's beta.ppf(risk, hits, trials - hits + 1). */
    @ParameterizedTest
    @CsvSource({
        "0, 10, 0.025, 0",
        "1, 10, 0.025, 0.0025285785",
        "500, 1000, 0.001, 0.4507710540",
        "1000, 1000, 0.0003, 0.9919210832",
        "199000, 200000, 0.0003, 0.9944356904"
    })
    void theConfidenceBoundIsClopperPearsons(int hits, int trials, double risk, double rate) {
        assertThat(Bounds.leastRate(hits, trials, risk)).isCloseTo(rate, within(1e-8));
    }

    @ParameterizedTest
    @EnumSource
    void aKnownKeysListingGivesTheTargetAwayUnlessEveryOneIsTested(KnownKeyGame.Tested tested) {
        KnownKeyGame.Outcome outcome = KnownKeyGame.play(tested, 2000, 1);
        boolean planted = tested != KnownKeyGame.Tested.ALL;
        assertThat(outcome.measured().epsilon() > KnownKeyGame.CLAIM.epsilon()).isEqualTo(planted);
        assertThat(outcome.unexplained() > 0).isEqualTo(planted);
    }

    @Test
    void whatTheCataloguesLookUpsFindFollowsFromPublishedCountsUnlessUnplayedKeysAreLeftOut() {
        assertThat(LookUpGame.play(false, 20_000, 1).refutes()).isFalse();
        assertThat(LookUpGame.play(true, 20_000, 1).unexplained()).isPositive();
    }

    @Test
    void theWorstListenerOfRollupsFromTheCatalogueAndTheWatchListComesCloseToTheBudget() throws IOException {
        Audit.Outcome outcome = RollupGame.play(RollupGame.Planted.NONE, 2000, 1);

        assertThat(outcome.exactShift()).isBetween(0.95 * RollupGame.ALLOWED_SHIFT, RollupGame.ALLOWED_SHIFT);
        assertThat(outcome.measured().shift()).isBetween(0.7 * outcome.exactShift(), outcome.exactShift());
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void aLedgerThatChargesThemTooLittlePassesIt(RollupGame.Planted bug) throws IOException {
        assertThat(RollupGame.play(bug, 250, 1).exactShift()).isGreaterThan(RollupGame.ALLOWED_SHIFT);
    }
}
