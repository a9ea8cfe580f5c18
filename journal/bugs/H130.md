# H130: two short absences of a voter were added up

**How it showed.** `bench/run simulate --seed 84` at 3e0a9e98. A group left out a voter 3.7 s into a partition, not after 14 s. Its leader then died for good, so the shard had no leader and needed `declare-dead`. Nothing was lost.

**Cause.** That voter had been paused for 8 s shortly before. It came back while the leader had lost the lead to a full disk. Elected again 4 s later, the leader went on counting from the pause.

**Fix.** A silence counts only within one term. `SilentVoterTest` covers it.
