package hushcount.bench.audit;

import hushcount.bench.InlineHost;
import hushcount.env.Environment;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.protocol.Committed;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.protocol.Judging;
import hushcount.server.ledger.protocol.Request;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.store.Directories;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The only copy of a ledger shard, on the caller's thread. It judges, applies and audits as a node does, and each entry commits at once. */
final class LoneLedger implements AutoCloseable {
    /** An analyst sees no verdicts. */
    private static final Request.Reply UNREAD = new Request.Reply() {
        @Override
        public void committed(List<Verdicts> verdicts, long judgedMillis) {}

        @Override
        public void failed() {
            throw new IllegalStateException("the ledger dropped a request");
        }
    };

    private final Genesis genesis;
    private final Path folder = Files.createTempDirectory("hushcount-audit-");
    private final Path scratch = folder.resolve("scratch");
    private final Deque<byte[]> proposed = new ArrayDeque<>();
    private final InlineHost host;
    private Committed committed;
    private ShardFiles files;
    private Judging judging;

    LoneLedger(Genesis genesis, Origin origin, LocalFiles shared) throws IOException {
        host = new InlineHost(proposed::add, InlineHost.ROOM_FOR_ALL_SLOTS, shared);
        this.genesis = genesis;
        committed = Committed.empty(genesis, origin, origin.shards().getFirst());
        files = noListeners();
        judging = newJudging();
    }

    /** Moves the shard's time on, judges the events, and returns the chunks that the counters would get. */
    List<Chunk> judge(DayRules rules, long timeMillis, List<EventBatch> batches) throws IOException {
        List<Chunk> chunks = new ArrayList<>();
        judging.submit(new Request(List.of(rules), timeMillis, 0, batches, UNREAD));
        for (host.runTasks(); !proposed.isEmpty(); host.runTasks()) {
            JudgedEntry entry = JudgedEntry.decode(proposed.remove());
            Committed.Outcome outcome =
                    committed.apply(entry, host.catalogues().priceTables()).orElseThrow();
            chunks.addAll(outcome.chunks());
            outcome.effects().forEach(part -> files.append(part.day(), part.calibration(), part.effects()));
            judging.applied(entry, committed.commit(files.reading()));
            while (files.work()) {
                judging.filesChanged(committed.commit(files.reading()));
            }
        }
        return chunks;
    }

    /** Takes a snapshot and comes back from it, with its listeners or, as a planted bug, without them. */
    void restart(boolean keepsListeners) throws IOException {
        Path snapshot = Files.createTempDirectory(folder, "snapshot");
        try (Capture capture = files.capture(HashRange.ALL)) {
            capture.writeInto(snapshot);
        }
        stop();
        committed = Committed.decode(genesis, committed.encode());
        files = keepsListeners
                ? ShardFiles.restore(Environment.SYSTEM, scratch, snapshot, LedgerLimits.DEFAULT.files())
                : noListeners();
        judging = newJudging();
    }

    @Override
    public void close() throws IOException {
        stop();
        Directories.deleteTree(folder);
    }

    private void stop() {
        judging.close();
        files.close();
    }

    private ShardFiles noListeners() throws IOException {
        return ShardFiles.empty(Environment.SYSTEM, scratch, HashRange.ALL, LedgerLimits.DEFAULT.files());
    }

    private Judging newJudging() {
        return new Judging(genesis.countKey(), host, LedgerLimits.DEFAULT.judging(), committed.commit(files.reading()));
    }
}
