package hushcount.server.simulation;

import hushcount.env.Environment;
import hushcount.server.cluster.Origin;
import hushcount.server.ledger.feed.DeltaFeed;
import hushcount.server.ledger.outbox.Chunk;
import hushcount.server.ledger.outbox.Cursor;
import hushcount.server.ledger.outbox.Outbox;
import hushcount.server.ledger.outbox.Slice;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Rebuild;
import hushcount.server.ledger.state.Twin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** One node's copy of a ledger shard: the real state machine and outbox, with snapshots and twins made while entries apply. */
final class LedgerReplica implements AutoCloseable {
    record Snapshot(int applied, List<byte[]> pieces, Path chunks) {}

    final LedgerLog log;
    final Outbox outbox;
    Ledger ledger;

    private final World world;
    private int applied;
    private Snapshot partial;
    private Image image;
    private Twin leaving;
    private final List<byte[]> seed = new ArrayList<>();
    private Twin staying;

    /** Starts from a snapshot, or from the log's beginning if that is null. */
    LedgerReplica(World world, LedgerLog log, Snapshot from) throws IOException {
        this.world = world;
        this.log = log;
        List<byte[]> pieces = from == null ? log.seed : from.pieces();
        if (pieces.isEmpty()) {
            Origin origin = world.controller.view().topology().origin();
            ledger = Ledger.empty(
                    world.genesis,
                    origin,
                    origin.shards().stream()
                            .filter(shard -> shard.id() == log.shard)
                            .findFirst()
                            .orElseThrow());
        } else {
            Rebuild rebuild = new Rebuild(world.genesis);
            pieces.forEach(rebuild::add);
            ledger = rebuild.take();
        }
        applied = from == null ? 0 : from.applied();
        outbox = new Outbox(Environment.SYSTEM, world.newPath());
        outbox.restart(ledger.end(), from == null ? null : from.chunks());
    }

    void apply(int most) throws IOException {
        for (int left = most; left > 0 && applied < log.size(); left--) {
            byte[] entry = log.encoded(applied);
            Ledger.Effects effects = log.apply(
                    applied++,
                    ledger,
                    world.oracle,
                    world.controller.view().progress().nextMinute());
            for (Chunk chunk : effects.chunks()) {
                outbox.append(chunk);
            }
            try (Ledger.Split split = effects.split()) {
                if (split == null) {
                    twins().forEach(twin -> twin.follow(entry, effects));
                } else {
                    seedChild(effects, split);
                }
            }
        }
    }

    /** A step of the copying before and after a split. */
    void copySome() {
        boolean splitIsOrdered = world.controller
                .view()
                .topology()
                .ledger(log.shard)
                .filter(shard -> shard.splitChild() != 0)
                .isPresent();
        if (leaving == null && splitIsOrdered) {
            leaving = new Twin(world.genesis, ledger.upperHalf());
        }
        Optional.ofNullable(leaving).map(Twin::step).ifPresent(seed::add);
        if (staying != null && staying.step() == null) {
            ledger.close();
            ledger = staying.take();
            staying.close();
            staying = null;
        }
    }

    private void seedChild(Ledger.Effects effects, Ledger.Split split) {
        if (leaving != null) {
            finishLeaving();
        }
        if (leaving == null || !leaving.canBecome(effects)) {
            dropTwins();
            leaving = new Twin(world.genesis, split.image());
        }
        leaving.become(split);
        finishLeaving();
        world.logs.putIfAbsent(
                split.child(), new LedgerLog(split.child(), log.members, List.copyOf(seed), log.timeMillis()));
        dropTwins();
        staying = new Twin(world.genesis, ledger.image());
    }

    private void finishLeaving() {
        Stream.generate(leaving::step).takeWhile(Objects::nonNull).forEach(seed::add);
    }

    private Stream<Twin> twins() {
        return Stream.of(leaving, staying).filter(Objects::nonNull);
    }

    private void dropTwins() {
        twins().forEach(Twin::close);
        leaving = null;
        staying = null;
        seed.clear();
    }

    /** Writes one more piece of a snapshot, and returns the snapshot once it is whole. */
    Optional<Snapshot> snapshotSome() throws IOException {
        if (image == null) {
            partial = new Snapshot(applied, new ArrayList<>(), Files.createDirectory(world.newPath()));
            outbox.linkInto(partial.chunks());
            image = ledger.image();
        }
        byte[] piece = image.next();
        if (piece != null) {
            partial.pieces().add(piece);
            return Optional.empty();
        }
        image.close();
        image = null;
        return Optional.of(partial);
    }

    /** What follows a cursor, as the feed would hand it to a counter. */
    Optional<DeltaFeed.Outcome> read(Cursor from, int counterShard, int enoughBytes) throws IOException {
        ByteWriter out = new ByteWriter();
        Outbox.Reading reading = outbox.read(from, new int[] {counterShard}, enoughBytes, out);
        return switch (reading.relation()) {
            case AT_END, AHEAD -> Optional.empty();
            case TRIMMED -> Optional.of(DeltaFeed.DeadEnd.TRIMMED);
            case DIVERGED -> throw new AssertionError("ledger " + log.shard + " does not pass through " + from);
            case BEHIND -> {
                List<Slice> slices = new ArrayList<>();
                for (ByteReader in = new ByteReader(out.toByteArray()); in.hasRemaining(); ) {
                    int shard = in.readVarint();
                    int length = in.readVarint();
                    slices.add(new Slice(shard, in.array(), in.skip(length), length));
                }
                yield Optional.of(new DeltaFeed.Deltas(
                        slices,
                        reading.next(),
                        reading.child() == 0 ? null : reading.next().child(reading.child())));
            }
        };
    }

    @Override
    public void close() throws IOException {
        if (image != null) {
            image.close();
        }
        dropTwins();
        ledger.close();
        outbox.close();
    }
}
