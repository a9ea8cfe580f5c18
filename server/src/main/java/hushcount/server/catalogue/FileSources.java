package hushcount.server.catalogue;

import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Cells;
import hushcount.server.view.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Whom a node asks for a shared file that it lacks. */
final class FileSources {
    /** A cell's heads may still be copying the file themselves. */
    private static final int TRIES_WITHIN_CELL = 5;

    private static final int NEAREST_NEIGHBOURS = 8;

    private FileSources() {}

    /** For one try, in order. The controller's nodes are sure to have the file, but a cell's heads spare them in a large cluster. */
    static List<String> toAsk(Roster roster, String self, int failedTries, RandomGenerator random) {
        List<String> heads = Cells.of(roster).heads(self);
        List<String> sources = new ArrayList<>(heads);
        if (heads.isEmpty() || heads.contains(self) || failedTries >= TRIES_WITHIN_CELL) {
            List<String> controller = new ArrayList<>(roster.controller().members());
            Collections.shuffle(controller, random);
            sources.addAll(controller);
            sources.addAll(neighbours(roster, self, failedTries));
        }
        return sources.stream().distinct().filter(node -> !node.equals(self)).toList();
    }

    /**
     * The next few in the roster, and then those at doubling distances. A file so reaches every node in few steps, though none dials
     * hundreds of others. One more neighbour changes with each try, so that a last copy is found wherever it is.
     */
    private static List<String> neighbours(Roster roster, String self, int failedTries) {
        List<String> nodes = roster.nodes().stream().map(NodeAddress::id).toList();
        int position = nodes.indexOf(self);
        IntStream distances = IntStream.iterate(
                1,
                distance -> distance < nodes.size(),
                distance -> distance < NEAREST_NEIGHBOURS ? distance + 1 : 2 * distance);
        return IntStream.concat(distances, IntStream.of(failedTries))
                .mapToObj(distance -> nodes.get(Math.floorMod(position + distance, nodes.size())))
                .toList();
    }
}
