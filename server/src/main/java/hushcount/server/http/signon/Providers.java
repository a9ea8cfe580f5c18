package hushcount.server.http.signon;

import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import hushcount.server.admin.Refusal;
import hushcount.server.identity.Token;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The providers that this node has found, and the ID tokens that it has checked. */
public final class Providers {
    private static final int MOST_REMEMBERED = 1000;
    /** Strangers, or a provider that hangs, can tie up no more threads than this. */
    private static final int MOST_CALLS = 32;

    private final Map<Registration, Provider> discovered = new ConcurrentHashMap<>();
    private final Semaphore calls = new Semaphore(MOST_CALLS);
    /** A provider gets at most half, so that one which hangs shuts no other's people out. */
    private final Map<Registration, Semaphore> callsByProvider = new ConcurrentHashMap<>();
    /** By the ID token's hash. People who have signed in need no permit, so strangers cannot crowd them out. */
    private final Map<String, Person> checked = new ConcurrentHashMap<>();

    public <T> T call(Registration registration, Function<Provider, T> work) {
        Semaphore own = callsByProvider.computeIfAbsent(registration, _ -> new Semaphore(MOST_CALLS / 2));
        return withPermit(own, () -> withPermit(calls, () -> work.apply(discover(registration))));
    }

    /** Not under the map's lock, where a provider that hangs would hold up the others. */
    private Provider discover(Registration registration) {
        Provider provider = discovered.get(registration);
        if (provider == null) {
            provider = new Provider(registration);
            discovered.put(registration, provider);
        }
        return provider;
    }

    private static <T> T withPermit(Semaphore permits, Supplier<T> work) {
        if (!permits.tryAcquire()) {
            throw new Refusal(429, "This node is busy with other sign-ons.");
        }
        try {
            return work.get();
        } finally {
            permits.release();
        }
    }

    /** Empty if the text is no ID token for a registration of these tokens. Refuses one that only claims to be. */
    public Optional<Person> holderOf(String idToken, List<Token> tokens) {
        Person known = checked.get(Token.hash(idToken));
        List<Registration> registrations = Registration.of(tokens);
        if (known != null || registrations.isEmpty()) {
            return Optional.ofNullable(known);
        }
        try {
            SignedJWT parsed = SignedJWT.parse(idToken);
            JWTClaimsSet unchecked = parsed.getJWTClaimsSet();
            return registrations.stream()
                    .filter(one -> one.issuer().equals(unchecked.getIssuer())
                            && unchecked.getAudience().contains(one.client()))
                    .findFirst()
                    .map(registration -> check(registration, parsed, null));
        } catch (ParseException e) {
            return Optional.empty();
        }
    }

    public Person check(Registration registration, JWT idToken, @Nullable String nonce) {
        Person person = new Person(registration, call(registration, provider -> provider.claimsOf(idToken, nonce)));
        if (checked.size() >= MOST_REMEMBERED) {
            checked.clear();
        }
        checked.put(Token.hash(idToken.serialize()), person);
        return person;
    }
}
