# The view after years of days

**Problem.** The view keeps a digest for each counter shard and closed day. A new node gets it whole, and the leader packed it under the lock that publishing needs.

| With 995 shards, the median of three, in processor time | Size | Packing | Unpacking |
|---|---|---|---|
| One year, as deflated JSON | 3.6 MB | 596 ms | 330 ms |
| One year, with the digests as raw bytes | 2.9 MB | 11 ms | 274 ms |
| Ten years, as deflated JSON | 36 MB | 6,615 ms | 3,779 ms |
| Ten years, with the digests as raw bytes | 29 MB | 131 ms | 2,893 ms |

The views were built as in `TenYearsTest`. A whole view is now also packed outside that lock, and a node holds the digests unboxed.

**One hash for a closed day was not built.** A copy checks its archive against its own shard's digest, with no other shard at hand. With only a Merkle root in the view, every archive would need its proof beside it,
also in backups and in those that earlier releases wrote. So the view still grows by 8 bytes a shard and day, and at 995 shards it outgrows the largest message after about 22 years.
What unpacking spends its time on was not profiled.
