package hushcount.client;

import hushcount.wire.RouteTable.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which node of a cell is a producer's door. It has one as a rule, its home, so that a node has few producers. While that
 * fails it tries the next few in turn. It goes further only slowly, or a cell in trouble would be dialled by everyone.
 */
final class DoorChoice {
    /** Neighbours are in different zones. */
    private static final int FIRST_CHOICES = 3;

    private static final int STRIKES_PER_FURTHER_CHOICE = 40;
    private static final long SHORTEST_PATIENCE_MILLIS = 1_200;
    private static final long LONGEST_PATIENCE_MILLIS = 8_000;

    private final Node home;
    private final Set<String> unreached = new HashSet<>();
    private List<Node> cell;
    private int away;
    private int strikes;
    private long answerMillis;
    private long unreachedSinceMillis;

    DoorChoice(Node home) {
        this.home = home;
        cell = List.of(home);
    }

    Node home() {
        return home;
    }

    Node current() {
        return cell.get((cell.indexOf(home) + away) % cell.size());
    }

    void serve(List<Node> nodes) {
        cell = nodes;
    }

    /** Doors that have failed since a letter last got through. */
    int strikes() {
        return strikes;
    }

    /** How long the door may be silent. It grows, since resending to a cell that is only slow makes it slower. */
    long patienceMillis() {
        return Math.min(
                LONGEST_PATIENCE_MILLIS, Math.max(SHORTEST_PATIENCE_MILLIS, 3 * answerMillis) << Math.min(strikes, 3));
    }

    void noteAnswer(long tookMillis) {
        answerMillis = Math.max(tookMillis, answerMillis * 7 / 8);
    }

    /** One node that the door cannot reach may be down. If there are two, and for a while no third answers, the door may be cut off. */
    void noteReply(String node, boolean answered, long now) {
        if (answered && !node.equals(current().id())) {
            unreached.clear();
            strikes = 0;
        } else if (!answered) {
            unreachedSinceMillis = unreached.isEmpty() ? now : unreachedSinceMillis;
            unreached.add(node);
            if (unreached.size() > 1 && now - unreachedSinceMillis >= patienceMillis()) {
                strike();
            }
        }
    }

    void strike() {
        unreached.clear();
        strikes++;
        away = (away + 1) % (FIRST_CHOICES + strikes / STRIKES_PER_FURTHER_CHOICE);
    }

    void goHome() {
        away = 0;
    }
}
