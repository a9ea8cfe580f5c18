package hushcount.server.view;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * The name under which a cluster writes to its object store. A cluster that is created again, rolled back or started from copies
 * draws a new one, since the original may still be running.
 *
 * @param generation of two writers of one folder, the one with the higher writes. Only a takeover raises it.
 */
public record StoreWriter(String id, int generation) {
    public static StoreWriter draw(RandomGenerator random) {
        return new StoreWriter(HexFormat.of().toHexDigits(random.nextLong()), 0);
    }

    public StoreWriter withGeneration(int newGeneration) {
        return new StoreWriter(id, newGeneration);
    }
}
