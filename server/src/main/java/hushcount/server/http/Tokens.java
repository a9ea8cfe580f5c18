package hushcount.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.env.Environment;
import hushcount.server.admin.ControllerClient;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.TokenExpiry;
import hushcount.server.http.signon.Person;
import hushcount.server.http.signon.Providers;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Waiting;
import hushcount.server.tls.OwnersProof;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Progress;
import hushcount.server.view.View;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens. */
final class Tokens {
    private static final String SCHEME = "Bearer ";
    private static final Duration FOR_FRESH_VIEW = Duration.ofSeconds(3);
    private static final String UNSURE = "This node cannot check the token just now. Try again, or ask another node.";

    private static final Bearer OWNER =
            new Bearer(Token.of(OwnersProof.SENDER, Role.OPERATOR, Token.newSecret()), null);

    private final ClusterView views;
    private final Releases releases;
    private final NodeHealth health;
    private final ControllerClient controller;
    private final Providers providers;
    private final Person.Names names;
    // Strangers can tie up no more threads than this.
    private final Semaphore secondLooks = new Semaphore(8);

    /** The last proof that the controller let in. A change of its leader then does not break off a restore. */
    private volatile @Nullable StandIn standIn;

    private record StandIn(String proof, long endNanos) {
        boolean admits(String other) {
            return MessageDigest.isEqual(proof.getBytes(UTF_8), other.getBytes(UTF_8))
                    && System.nanoTime() - endNanos < 0;
        }
    }

    Tokens(
            ClusterView views,
            Releases releases,
            ControllerClient controller,
            NodeHealth health,
            Providers providers,
            Person.Names names) {
        this.names = names;
        this.providers = providers;
        this.views = views;
        this.health = health;
        this.releases = releases;
        this.controller = controller;
        views.onChange(this::endStandInWithItsHalt);
    }

    private void endStandInWithItsHalt() {
        View view = views.current();
        if (view != null && !view.progress().mayLackTokens()) {
            standIn = null;
        }
    }

    /** @param aboutThisNode whether a node without a view answers the request only with its account of itself */
    Bearer check(@Nullable String authorization, RequestClass lane, boolean aboutThisNode) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new Refusal(401, "This needs the header \"Authorization: Bearer TOKEN\".");
        }
        String secret = authorization.substring(SCHEME.length()).strip();
        boolean trustsView = aboutThisNode || views.knowsTokens();
        Bearer bearer = (aboutThisNode ? lastKnown(secret) : Optional.<Token>empty())
                .map(known -> new Bearer(known, null))
                .or(() -> find(releases.view(), secret).filter(_ -> trustsView))
                .or(() -> find(newestView(), secret))
                .orElseThrow(() ->
                        new Refusal(401, "The token is not one of this cluster's, or it was revoked or has expired."));
        Token token = bearer.token();
        if (!lane.admits(token.role())) {
            throw new Refusal(
                    403,
                    "This needs the role %s, and the token has the role %s."
                            .formatted(
                                    lane.role().name().toLowerCase(Locale.ROOT),
                                    token.role().name().toLowerCase(Locale.ROOT)));
        }
        return bearer;
    }

    /** For a request that has gone on since {@link #check}. */
    void checkAgain(Bearer bearer) {
        if (!(views.knowsTokens() && holdsIn(releases.view(), bearer)) && !holdsIn(newestView(), bearer)) {
            throw new Refusal(401, "The token was revoked or has expired.");
        }
    }

    private boolean holdsIn(View view, Bearer bearer) {
        // The restore by which the owner ends the wait must still get its answer.
        return bearer.equals(OWNER) || bearer.holdsAmong(view.topology().tokens(), this::works, names);
    }

    /** @param secret a token's own, an ID token, or an {@link OwnersProof} */
    private Optional<Bearer> find(View view, String secret) {
        if (view.progress().mayLackTokens()
                && secret.startsWith(OwnersProof.AS_TOKEN)
                && standsIn(secret.substring(OwnersProof.AS_TOKEN.length()))) {
            return Optional.of(OWNER);
        }
        List<Token> tokens = view.topology().tokens();
        return view.topology()
                .token(secret)
                .filter(this::works)
                .map(token -> new Bearer(token, null))
                .or(() -> providers
                        .holderOf(secret, tokens)
                        .filter(person -> person.hasBegunAt(
                                views.realTime(Environment.SYSTEM).latestMillis()))
                        .flatMap(person ->
                                person.tokenAmong(tokens, this::works, names).map(token -> new Bearer(token, person))));
    }

    private boolean standsIn(String proof) {
        StandIn last = standIn;
        if (last != null && last.admits(proof)) {
            return true;
        }
        long askedAtNanos = System.nanoTime();
        Duration left = askController(() -> controller.standIn(proof));
        if (left.isPositive()) {
            standIn = new StandIn(proof, askedAtNanos + left.toNanos());
        }
        return left.isPositive();
    }

    /** The challenge needs no token, since it is for an operator whose token is unknown. */
    List<Route> routes() {
        return List.of(Route.get(
                OwnersProof.CHALLENGE_PATH,
                null,
                exchange -> exchange.reply().json(askController(controller::challenge))));
    }

    /** The first tokens of a cluster that may have been created again could be revoked ones. */
    void requireClaimed(Bearer bearer) {
        if (bearer.equals(OWNER) || releases.view().progress().holds(Progress.Hold.UNCLAIMED)) {
            throw new Refusal(503, Progress.UNCLAIMED_REASON);
        }
    }

    private boolean works(Token token) {
        return TokenExpiry.works(token, views.realTime(Environment.SYSTEM));
    }

    /** A node that is alone must still give its account, so its own clock may let a token in here, but refuses none. */
    private Optional<Token> lastKnown(String secret) {
        long now = views.realTime(Environment.SYSTEM).earliestOr(Environment.SYSTEM.currentTimeMillis());
        return views.current() == null
                ? Token.find(health.lastKnownTokens(), secret).filter(token -> token.worksAt(now))
                : Optional.empty();
    }

    /**
     * A token made through another node may not be in this node's view yet, and a revoked one may still be. Clients give
     * up on a 401, so only the newest view may cause one.
     */
    private View newestView() {
        return askController(controller::freshView);
    }

    private <T> T askController(Supplier<CompletableFuture<T>> question) {
        if (!secondLooks.tryAcquire()) {
            throw new Refusal(503, UNSURE);
        }
        try {
            return Waiting.await(Environment.SYSTEM, question.get(), FOR_FRESH_VIEW, UNSURE);
        } finally {
            secondLooks.release();
        }
    }
}
