package hushcount.server.backup.continuous;

import hushcount.server.backup.Offloads;
import hushcount.server.bucket.Bucket;
import hushcount.server.counter.copy.RemoteDays;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import java.io.IOException;
import java.util.List;

/** The store as the counters see it. */
record StoredDays(Bucket.Opener buckets, Offloads offloads) implements RemoteDays.Source {
    @Override
    public List<RemoteDays.RemoteFile> find(StoreSettings store, Day day, int shard) throws IOException {
        return new StoredDay(buckets.open(store.address()), day).find(shard);
    }

    @Override
    public boolean holds(StoreSettings store, Day day, int shard) throws IOException {
        return new StoredDay(buckets.open(store.address()), day).holds(shard);
    }

    /** The nodes then keep whatever copies they still have, and report the rest as lacking. The next read repeats an order that fails. */
    @Override
    public void noteLack(StoreSettings store, Day day) {
        if (day.offloaded()) {
            var _ = offloads.set(store, day, false);
        }
    }
}
