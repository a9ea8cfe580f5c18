package hushcount.bench.ledger;

import hushcount.privacy.admission.Admission;

/** Drops what events add to the reserved keys. */
final class NoRows implements Admission.Sink {
    @Override
    public void tally(int keyIndex, int tier) {}

    @Override
    public void reach(int level) {}

    @Override
    public void sampleDelay() {}
}
