package hushcount.cli.api;

import hushcount.server.http.OtherNodes;
import hushcount.server.identity.NodeAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** The nodes that a command can ask: those that it was given, and those that the cluster named last. For any thread. */
final class KnownNodes {
    private final List<URI> given;
    private final SequencedSet<URI> inTurn;
    private final boolean learns;
    private Optional<String> run = Optional.empty();

    KnownNodes(List<URI> given) {
        this(given, true);
    }

    static KnownNodes only(URI node) {
        return new KnownNodes(List.of(node), false);
    }

    private KnownNodes(List<URI> given, boolean learns) {
        this.learns = learns;
        this.given = List.copyOf(given);
        inTurn = new LinkedHashSet<>(given);
    }

    /** The one that failed last comes last. */
    synchronized List<URI> inTurn() {
        return List.copyOf(inTurn);
    }

    /** All but the one that a request went to. */
    synchronized List<URI> otherThan(URI request) {
        return inTurn.stream()
                .filter(node -> !Objects.equals(node.getAuthority(), request.getAuthority()))
                .toList();
    }

    synchronized void passOver(URI node) {
        if (inTurn.contains(node)) {
            inTurn.addLast(node);
        }
    }

    /** Behind a proxy every named node may be out of reach, so after a wait for one, a given node is next. */
    synchronized void fallBack(URI unreached, Deque<URI> untried) {
        if (!given.contains(unreached)) {
            untried.stream().filter(given::contains).findFirst().ifPresent(next -> {
                untried.remove(next);
                untried.addFirst(next);
                inTurn.addFirst(next);
            });
        }
    }

    /** The value of {@link OtherNodes#RUN} for a request to that node. */
    synchronized Optional<String> runExpectedOf(URI node) {
        return run.filter(_ -> !given.contains(node));
    }

    /** Only from a success: a node that refuses may be cut off, and know only of nodes that are long gone. */
    synchronized void learnFrom(URI asked, HttpResponse<?> answer) {
        Optional<String> addresses = answer.headers().firstValue(OtherNodes.NODES);
        if (learns && answer.statusCode() / 100 == 2 && addresses.isPresent()) {
            List<URI> named = Stream.of(addresses.get().split(","))
                    .map(address -> URI.create(asked.getScheme() + "://" + address))
                    .filter(KnownNodes::keepsTokenSecret)
                    .toList();
            inTurn.removeIf(node -> !node.equals(asked) && !given.contains(node) && !named.contains(node));
            inTurn.addAll(named);
            if (given.contains(asked)) {
                run = answer.headers().firstValue(OtherNodes.RUN);
            }
        }
    }

    static boolean keepsTokenSecret(URI node) {
        return node.getHost() != null && (node.getScheme().equals("https") || NodeAddress.isLoopback(node.getHost()));
    }
}
