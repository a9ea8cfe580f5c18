package hushcount.server.http.signon;

import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The cluster's registration at one provider. */
public record Registration(String issuer, String client) {
    /** A node contacts no provider but these, which an operator has named. */
    public static List<Registration> of(List<Token> tokens) {
        return tokens.stream()
                .map(Token::signOn)
                .filter(Objects::nonNull)
                .map(Registration::of)
                .distinct()
                .toList();
    }

    /** A sign-on asks for the scopes of all groups, since it is not yet known whose it is. */
    public List<String> scopesAmong(List<Token> tokens) {
        return groupsAmong(tokens).flatMap(group -> group.scopes().stream()).toList();
    }

    Stream<SignOn> groupsAmong(List<Token> tokens) {
        return tokens.stream().map(Token::signOn).filter(Objects::nonNull).filter(group -> equals(of(group)));
    }

    static Registration of(SignOn signOn) {
        return new Registration(signOn.issuer(), signOn.client());
    }
}
