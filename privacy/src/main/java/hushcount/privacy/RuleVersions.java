package hushcount.privacy;

/**
 * Which rules a day runs under. They are frozen in its plan, so a later program judges the rest of an open day as it
 * began, and gives the estimates that were published. A change to either rule needs a new version.
 *
 * @param capRule how events are charged and refused
 * @param estimator how events are tallied, and how estimates follow from published values
 */
public record RuleVersions(int capRule, int estimator) {
    private static final int NEWEST_CAP_RULE = 3;
    private static final int NEWEST_ESTIMATOR = 6;

    /** The rules of a plan that names none. */
    public static final RuleVersions FIRST = new RuleVersions(1, 1);

    /** The rules of new plans. */
    public static final RuleVersions NEWEST = new RuleVersions(NEWEST_CAP_RULE, NEWEST_ESTIMATOR);

    public RuleVersions {
        requireKnown("cap rule", capRule, NEWEST_CAP_RULE);
        requireKnown("estimator", estimator, NEWEST_ESTIMATOR);
    }

    boolean capsCanSetThemselves() {
        return capRule >= 2;
    }

    /** Deciding a {@link Rise} needs the delays, and estimates across one need each span's own refused share. */
    public boolean capsCanRise() {
        return estimator >= 4;
    }

    /** Under the first cap rule, rollups share the main key's points and tallies, and can refuse an event for it. */
    public boolean rollupsHaveOwnCaps() {
        return capRule >= 2;
    }

    /** Under the first estimator, tallies follow a listener only to about four times the points. */
    public boolean talliesHaveTiers() {
        return estimator >= 2;
    }

    /** Under the first two estimators, a saturated estimate is still shown, and one that may be several times off is not always saturated. */
    public boolean withholdsGuesses() {
        return estimator >= 3;
    }

    /** Under the first two estimators, what an anchor minute shows moves every estimate at once. */
    public boolean estimatesGlide() {
        return estimator >= 3;
    }

    /** Under the first three estimators, no tally shows how common it is to repeat a key up to its cap. */
    boolean talliesFilling() {
        return estimator >= 4;
    }

    /** The first three estimators scale a key by the halves of the day so far, and not by each span of 32 minutes. */
    public boolean scalesBySpan() {
        return estimator >= 4;
    }

    /** The first three estimators keep no {@link Delays}, so their days' periods have no mark for them. */
    public boolean measuresDelays() {
        return estimator >= 4;
    }

    /** Under the first three estimators, a known key that noise alone may have listed is not marked, and is ranked. */
    public boolean marksUnconfirmedKeys() {
        return estimator >= 4;
    }

    /** The first four estimators do not allow for listeners who play whole albums of an artist or a label. */
    public boolean allowsForAlbums() {
        return estimator >= 5;
    }

    /** Nor do they allow for listeners who run out of points within one span. */
    public boolean allowsForBursts() {
        return estimator >= 5;
    }

    /** The first five estimators show the keys of a group that is too small to measure, and take it to be at most somewhat heavier. */
    public boolean withholdsUnmeasuredGroups() {
        return estimator >= 6;
    }

    /** Nor do they allow for keys that were played only after their group's listeners had all run out of points. */
    public boolean allowsForDrySpells() {
        return estimator >= 6;
    }

    /** Nor do their days' intervals allow for a listener whom a watch counts on both sides of midnight. */
    public boolean allowsForWatchesAcrossMidnight() {
        return estimator >= 6;
    }

    /** Nor do their daily rollups allow for a day with more or fewer events than the one whose kept shares they use. */
    public boolean allowsForChangedEvents() {
        return estimator >= 6;
    }

    /** The first five estimators read a group's day span by span even if its tallies are exactly 0, as only those without noise are. */
    public boolean skipsEmptyGroups() {
        return estimator >= 6;
    }

    /** Days of the first five estimators may run on nodes of 5.0.0, so their prices stay within what that release chose. */
    public boolean allowsStrongPrices() {
        return estimator >= 6;
    }

    /** Under the first cap rule, ledgers remember all of a listener's day, whatever the caps. */
    boolean boundsState() {
        return capRule >= 2;
    }

    /** Under the first two cap rules, ledgers confuse keys more often, and large caps keep an id only for the lateness. */
    public boolean hasOlderTables() {
        return capRule <= 2;
    }

    private static void requireKnown(String rule, int version, int newest) {
        Require.that(
                version >= 1 && version <= newest,
                "a day's plan needs version " + version + " of the " + rule + ", and this hushcount has none past "
                        + newest + ": upgrade it");
    }
}
