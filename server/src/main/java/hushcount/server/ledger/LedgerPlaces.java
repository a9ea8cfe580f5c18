package hushcount.server.ledger;

import hushcount.server.ledger.protocol.AppliedPositions.Finding;
import hushcount.server.ledger.protocol.Position;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Where this node's copies stand in their shards' histories, and whether those have passed a place that some copy once stood at. */
public final class LedgerPlaces {
    /** A position counts only under the shard's last rescue, since each rescue begins a history of its own. */
    public record Place(int shard, long rescue, Position position) {}

    private final Map<Integer, Copy> copies;

    LedgerPlaces(Map<Integer, Copy> copies) {
        this.copies = copies;
    }

    /** Leaders come first, since only they are sure to have applied all that is acknowledged. */
    public List<Place> present() {
        return copies.values().stream()
                .map(copy -> Map.entry(!copy.replica.isLeader(), placeOf(copy)))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .filter(place -> !place.position().equals(Position.START))
                .toList();
    }

    public CompletableFuture<Finding> find(Place place) {
        Copy copy = copies.get(place.shard());
        if (copy == null || copy.shard.lastRescue() != place.rescue()) {
            return CompletableFuture.completedFuture(Finding.NOT_YET);
        }
        Finding known = copy.machine.positions.find(place.position());
        if (known != Finding.NOT_YET || !copy.replica.isLeader()) {
            return CompletableFuture.completedFuture(known);
        }
        // The place was committed before this call, so a leader that is confirmed after it must have applied it.
        return copy.replica.readBarrier().handle((_, failure) -> {
            Finding found = copy.machine.positions.find(place.position());
            return failure == null && found == Finding.NOT_YET ? Finding.LOST : found;
        });
    }

    private static Place placeOf(Copy copy) {
        return new Place(copy.shard.id(), copy.shard.lastRescue(), copy.machine.positions.newest());
    }
}
