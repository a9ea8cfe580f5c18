package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * The name under which a cluster writes to its object store. A cluster that is created again, rolled back or started from copies
 * draws a new one, since the original may still be running.
 *
 * @param generation of two writers of one folder, the one with the higher writes. Only a takeover raises it.
 * @param rehearses the operator's word that this cluster is a trial, which may publish without marks; false below level 7
 */
public record StoreWriter(
        String id,
        int generation,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean rehearses) {
    public StoreWriter(String id, int generation) {
        this(id, generation, false);
    }

    public static StoreWriter draw(RandomGenerator random) {
        return new StoreWriter(HexFormat.of().toHexDigits(random.nextLong()), 0);
    }

    public StoreWriter rehearsing() {
        return new StoreWriter(id, generation, true);
    }

    public StoreWriter withGeneration(int newGeneration) {
        return new StoreWriter(id, newGeneration);
    }
}
