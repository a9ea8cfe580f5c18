package hushcount.server.ledger.files;

import hushcount.wire.HashRange;

/**
 * A slot as its files have it.
 *
 * @param generation changes with each checkpoint, after which opening the slot anew gives a tidier one
 * @param bytesWhenOpen an estimate
 */
public record SlotInfo(HashRange range, long generation, long bytesWhenOpen) {}
