package hushcount.server.admin;

import hushcount.server.identity.Token;
import hushcount.server.view.RealTime;

/** Judges a token's expiry. Clients give up on a token that is called bad, so a doubt is neither a yes nor a no. */
public final class TokenExpiry {
    private TokenExpiry() {}

    /** Refuses with 503 if the clocks leave it open. */
    public static boolean works(Token token, RealTime now) {
        boolean works = token.worksAt(now.latestMillis());
        if (works != token.worksAt(now.earliestMillis())) {
            throw new Refusal(
                    503,
                    "This node cannot tell whether the token has expired, since too few nodes' clocks agree."
                            + " Try again, or ask another node.");
        }
        return works;
    }
}
