# S377: withdrawing a corrected track undoes the correction

**Found by** a model that tested the fixes of reads. **Open**, and in 4.0.0 too. A track is moved to another label, or its release is put off. If it is withdrawn before a day is planned with that, and another upload follows, the old label reads its plays and the album is named.

**Cause, by reading.** The correction's edition counted no day and is dropped. A fix would keep a withdrawn item's last records while any retained edition has the item.

**Test.** `WithdrawalIT`.
