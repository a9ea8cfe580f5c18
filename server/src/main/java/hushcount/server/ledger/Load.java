package hushcount.server.ledger;

import hushcount.server.view.LedgerShard;

/** A ledger copy, as far as its memory is concerned. */
interface Load {
    /** Nodes tell each other these by name. */
    enum Stage {
        /** Stopped, or behind the restart gate. */
        OUT,
        /** It holds no state, or is about to drop it. */
        STORES,
        LOADS,
        FOLLOWS,
        LEADS;

        boolean decides() {
            return this == FOLLOWS || this == LEADS;
        }
    }

    LedgerShard shard();

    Stage stage();

    /** The memory that it takes now. */
    long heldBytes();

    /** The memory that it waits for; 0 if it does not. */
    long putOffBytes();

    /** Whether it is put off, or the controller has told it only to store. */
    boolean storesOnly();

    /** Drops its state soon, and waits for as much memory. */
    void giveUp();

    /** Asks again for its load to begin. */
    void takeUp();
}
