package hushcount.server.http.signon;

import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.util.List;
import java.util.Objects;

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

    static Registration of(SignOn signOn) {
        return new Registration(signOn.issuer(), signOn.client());
    }
}
