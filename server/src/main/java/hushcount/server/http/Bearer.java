package hushcount.server.http;

import hushcount.server.http.signon.Person;
import hushcount.server.identity.Token;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who makes a request, and with which rights.
 *
 * @param person null if the request gave the token's own secret
 */
record Bearer(Token token, @Nullable Person person) {
    /** As the log of reads and the audit log show it. */
    String name() {
        return person == null ? token.name() : token.name() + "/" + person.name();
    }

    /** Whether the same request would still get the same rights. */
    boolean holdsAmong(List<Token> tokens, Predicate<Token> works, Person.Names names) {
        return person == null
                ? tokens.contains(token) && works.test(token)
                : person.tokenAmong(tokens, works, names).equals(Optional.of(token));
    }
}
