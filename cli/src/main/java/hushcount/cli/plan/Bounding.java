package hushcount.cli.plan;

/** A way to bound a listener's contribution. Several threads call it at once. */
public interface Bounding {
    /**
     * Sets {@code counted[event]} for each event of the diary.
     *
     * @param keyStates zeroed scratch space for a number per key, indexed by {@link Diary#firstOnKey}
     */
    void bound(Diary diary, int[] keyStates, boolean[] counted);
}
