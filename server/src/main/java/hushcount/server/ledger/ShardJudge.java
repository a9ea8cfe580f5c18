package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.catalogue.FrozenCatalogues;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.leader.RefusalsByTime;
import hushcount.server.ledger.protocol.Commit;
import hushcount.server.ledger.protocol.Host;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.protocol.Judging;
import hushcount.server.ledger.protocol.Limits;
import hushcount.server.ledger.protocol.Position;
import hushcount.server.ledger.protocol.Request;
import hushcount.server.ledger.protocol.SplitSlots;
import hushcount.server.ledger.state.Entry;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.store.HeapShares;
import hushcount.server.view.ClockOffset;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Gives one shard's {@link Judging} its threads, for as long as one loaded state lasts. Any thread may call it, and none blocks. */
final class ShardJudge {

    /** What it needs of its machine. */
    interface Owner {
        /** Completes with whether the entry was applied. */
        CompletableFuture<Boolean> propose(byte[] entry);

        int firstKeptDay();

        int agreedFirstDay();

        long slotAllowance();

        boolean areSlotsAwaited();

        void findOlderIds(EventColumns events, int[] countedMinutes);

        FrozenCatalogues catalogues();

        long allowanceAhead();

        /** The state must be loaded again. */
        void failed(IOException cause);
    }

    private final Environment env;
    private final HeapShares heap;
    private final int shard;
    private final Owner owner;
    private final JudgingThreads threads;
    private final Executor judge;
    private final Judging judging;

    private volatile long slotBytes;
    private volatile long promisedBytes;
    private volatile long neededBytes;
    private volatile boolean isWarm;

    /** @param inherited the slots that it begins with, once its parent has given them up */
    ShardJudge(
            Environment env,
            Genesis genesis,
            int shard,
            Owner owner,
            JudgingThreads threads,
            Limits limits,
            Commit first,
            CompletableFuture<SplitSlots> inherited) {
        this.env = env;
        this.heap = new HeapShares(env.maxHeapBytes());
        this.shard = shard;
        this.owner = owner;
        this.threads = threads;
        this.judge = threads.newJudge(inherited);
        this.judging = new Judging(genesis.countKey(), new Node(), limits, first);
        post(() -> judging.inherit(inherited.join()));
    }

    long slotBytes() {
        return slotBytes;
    }

    long promisedBytes() {
        return promisedBytes;
    }

    long neededBytes() {
        return neededBytes;
    }

    boolean isWarm() {
        return isWarm;
    }

    CompletableFuture<List<Verdicts>> submit(Entry entry) {
        var answer = new CompletableFuture<List<Verdicts>>();
        var reply = new Request.Reply() {
            @Override
            public void committed(List<Verdicts> verdicts, long judgedMillis) {
                // The clocks were asked only about the entry's own time.
                if (!ClockOffset.between(judgedMillis, entry.timeMillis()).isTolerated()) {
                    verdicts.forEach(RefusalsByTime::takeBack);
                }
                answer.complete(verdicts);
            }

            @Override
            public void failed() {
                answer.completeExceptionally(new NotLeaderException(shard, Optional.empty()));
            }
        };
        var request = new Request(entry.rules(), entry.timeMillis(), entry.splitChild(), entry.batches(), reply);
        post(() -> judging.submit(request));
        return answer;
    }

    /** Calls of this and of {@link #filesChanged} must be in the order of their commits. */
    void applied(JudgedEntry entry, int bytes, Commit commit) {
        threads.queuedBytes.addAndGet(bytes);
        post(() -> {
            if (threads.queuedBytes.addAndGet(-bytes) > heap.entriesToReplay()) {
                judging.coolDown();
            }
            judging.applied(entry, commit);
        });
    }

    /** See {@link Judging#handOver}. The future always completes. */
    void handOver(HashRange child, CompletableFuture<SplitSlots> to) {
        post(() -> {
            var slots = new SplitSlots();
            try {
                judging.handOver(child, slots);
            } finally {
                to.complete(slots);
            }
        });
    }

    void filesChanged(Commit commit) {
        post(() -> judging.filesChanged(commit));
    }

    /** For a new allowance or first kept day. */
    void review() {
        post(judging::step);
    }

    void close() {
        post(judging::close);
    }

    private void post(Runnable call) {
        judge.execute(() -> {
            try {
                call.run();
                promisedBytes = judging.promisedBytes();
                slotBytes = judging.slotBytes();
                neededBytes = judging.neededBytes();
                isWarm = judging.isWarm();
            } catch (RuntimeException | Error e) {
                // As when memory has run out in the middle of an event. Nothing that was judged since the last entry
                // may be used.
                fail(new IOException("ledger " + shard + " failed while judging", e));
            }
        });
    }

    private void fail(IOException cause) {
        owner.failed(cause);
        judging.close();
    }

    private final class Node implements Host {
        @Override
        public void propose(Position position, byte[] entry) {
            var _ = owner.propose(entry).whenComplete((applied, failure) -> {
                if (failure != null || !applied) {
                    post(() -> judging.lost(position));
                }
            });
        }

        @Override
        public void start(Task task, Task.Kind kind) {
            Executor reader = switch (kind) {
                case LOOK_UP -> threads.lookUps();
                case AWAITED_OPENING -> threads.openings(true);
                case SPARE_OPENING -> threads.openings(owner.areSlotsAwaited() && !isWarm);
            };
            int spare = kind == Task.Kind.SPARE_OPENING ? 1 : 0;
            threads.spareOpeningCount.addAndGet(spare);
            reader.execute(() -> {
                task.run();
                threads.spareOpeningCount.addAndGet(-spare);
                post(task::finish);
            });
        }

        @Override
        public long allowanceAhead() {
            return owner.allowanceAhead();
        }

        @Override
        public long heapForSpareOpening() {
            return heap.effectsForOpenings() / Math.max(1, threads.spareOpeningCount.get());
        }

        @Override
        public void heldBack(long moreBytes) {
            threads.heldBackBytes.addAndGet(moreBytes);
        }

        @Override
        public boolean holdsBackTooMuch() {
            return threads.heldBackBytes.get() > heap.heldBackEntries();
        }

        @Override
        public void filesFailed(IOException cause) {
            fail(cause);
        }

        @Override
        public int firstKeptDay() {
            return owner.firstKeptDay();
        }

        @Override
        public int agreedFirstDay() {
            return owner.agreedFirstDay();
        }

        @Override
        public long slotAllowance() {
            return owner.slotAllowance();
        }

        @Override
        public void findOlderIds(EventColumns events, int[] countedMinutes) {
            owner.findOlderIds(events, countedMinutes);
        }

        @Override
        public FrozenCatalogues catalogues() {
            return owner.catalogues();
        }

        @Override
        public long randomLong() {
            return env.secureRandom().nextLong();
        }
    }
}
