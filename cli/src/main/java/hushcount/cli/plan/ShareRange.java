package hushcount.cli.plan;

/** Where a useful share lies, for all that a sample of the listeners can tell. */
record ShareRange(double low, double high) {
    /** Keys are sampled too, and the noise is one draw. */
    private static final double MARGIN = 1.25;

    /** An end that is this near nothing is not worth a distinction. */
    private static final double SLACK = 0.001;

    private static final double MOST_TIMES_APART = 3;

    /**
     * @param projected with each key drawn towards its group, which errs high
     * @param firm of only the keys that the sample shows well, each with its own course or taken cautiously, which errs low
     */
    static ShareRange between(double projected, double firm) {
        return new ShareRange(
                Math.max(0, Math.min(projected, firm) / MARGIN - SLACK),
                Math.min(1, Math.max(projected, firm) * MARGIN + SLACK));
    }

    boolean isTooWideToTell() {
        return high > MOST_TIMES_APART * (low + SLACK);
    }

    String inWords() {
        return Report.percent(low) + " to " + Report.percent(high);
    }
}
