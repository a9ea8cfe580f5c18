package hushcount.simulation;

/** What a run can find broken. docs/internals/architecture.md states the first five. */
public enum Promise {
    P1_ONE_VALUE,
    P2_EXACTLY_ONCE,
    P3_WHOLE_AND_IN_ORDER,
    P4_CAPS,
    P5_BUDGET,
    /** Once the faults are over, every event gets its verdict, releases catch up and the cluster settles. */
    RECOVERY,
    /** While no data is lost, {@code status} advises giving some up only if copies are gone for good. */
    SOUND_ADVICE,
    /** An order that gives up data is not carried out once the fault that it answers is over. */
    NEEDED_ORDER,
    /** A day is planned with its catalogue while some node has that. */
    WHOLE_PLAN,
    /** No code fails in a way that no fault explains. */
    NO_ERROR
}
