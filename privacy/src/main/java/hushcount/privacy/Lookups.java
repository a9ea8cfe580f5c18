package hushcount.privacy;

/** Which keys an analyst may look up. */
public enum Lookups {
    /** Any key at all, played or not. */
    ANY,
    /** Listed keys only, which allows a lower listing threshold. */
    LISTED
}
