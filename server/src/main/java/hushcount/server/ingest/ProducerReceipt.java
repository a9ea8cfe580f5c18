package hushcount.server.ingest;

import hushcount.server.identity.Genesis;
import hushcount.server.ledger.LedgerPlaces.Place;
import hushcount.server.ledger.protocol.Position;
import hushcount.server.store.AuthenticatedStream;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How far the cluster had come, as one node saw it. A producer keeps it, and is not rolled back with the nodes. A place tells how many
 * batches others have sent, so a receipt is encrypted, and all numbers have one width.
 *
 * @param version of the node's view
 * @param minute the newest release in that view; 0 if none
 * @param day the one that was being counted
 */
record ProducerReceipt(String run, long version, int minute, int day, List<Place> places) {
    /** So that it fits a greeting. */
    static final int MOST_PLACES = 20;

    private static final String NAME = "producer's receipt 1";

    byte[] seal(Genesis genesis, SecureRandom random) {
        ByteWriter plain = new ByteWriter().writeString(run).writeLong(version);
        plain.writeInt(minute).writeInt(day).writeInt(places.size());
        for (Place place : places) {
            plain.writeInt(place.shard()).writeLong(place.rescue());
            plain.writeLong(place.position().epoch()).writeLong(place.position().sequence());
        }
        var sealed = new ByteArrayOutputStream();
        try {
            cipherOf(genesis).seal(NAME, new ByteArrayInputStream(plain.toByteArray()), sealed, random);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sealed.toByteArray();
    }

    /** Empty unless a node of this cluster has sealed exactly these bytes. */
    static Optional<ProducerReceipt> open(byte[] sealed, Genesis genesis) {
        var plain = new ByteArrayOutputStream();
        try {
            cipherOf(genesis).open(NAME, new ByteArrayInputStream(sealed), plain);
        } catch (IOException forged) {
            return Optional.empty();
        }
        ByteReader in = new ByteReader(plain.toByteArray());
        String run = in.readString();
        long version = in.readLong();
        int minute = in.readInt();
        int day = in.readInt();
        List<Place> places = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            places.add(new Place(in.readInt(), in.readLong(), new Position(in.readLong(), in.readLong())));
        }
        return Optional.of(new ProducerReceipt(run, version, minute, day, places));
    }

    /** Producers are given the other keys. */
    private static AuthenticatedStream cipherOf(Genesis genesis) {
        return new AuthenticatedStream(new ByteWriter()
                .writeLong(genesis.countKey().k0())
                .writeLong(genesis.countKey().k1())
                .toByteArray());
    }
}
