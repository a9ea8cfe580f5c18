package hushcount.server.http;

import hushcount.server.admin.Refusal;
import hushcount.server.read.release.Exposure;
import hushcount.server.read.release.Room;

/** Takes a read's heap from its lane, in steps. The first step is free, so that small reads never wait for large ones. */
final class ReadRoom implements Room {
    private static final long STEP_BYTES = 512 << 10;

    private final Exchange exchange;
    private final boolean mayShrink;
    private long spareBytes = STEP_BYTES;

    private interface Wait {
        void run() throws InterruptedException;
    }

    ReadRoom(Exchange exchange) {
        this(exchange, true);
    }

    /** @param mayShrink false if the answer's format itself holds many rows */
    ReadRoom(Exchange exchange, boolean mayShrink) {
        this.mayShrink = mayShrink;
        this.exchange = exchange;
    }

    @Override
    public void reserve(long bytes) {
        spareBytes -= bytes;
        if (spareBytes < 0) {
            long more = STEP_BYTES - spareBytes;
            await(() -> exchange.reserve(more));
            spareBytes += more;
        }
    }

    @Override
    public void reuse(long bytes) {
        spareBytes += bytes;
    }

    @Override
    public void takeTurn() {
        await(exchange.reply()::takeTurn);
    }

    @Override
    public void takeLookUpTurn() {
        await(exchange.reply()::takeLookUpTurn);
    }

    @Override
    public void takeShortTurn() {
        await(exchange.reply()::takeShortTurn);
    }

    @Override
    public void offerToShrink(Runnable shrink) {
        if (mayShrink) {
            exchange.releaseIfSlow(shrink);
        }
    }

    @Override
    public void admitLookUp(Exposure exposure) {
        await(() -> Thread.sleep(exchange.admitLookUp(exposure)));
    }

    private static void await(Wait wait) {
        try {
            wait.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Refusal(503, Router.STOPPING);
        }
    }
}
