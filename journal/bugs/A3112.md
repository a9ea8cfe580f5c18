# A3112: a relapse left the first outage unmarked

**Found by** a model tester of the fix of [A2001](A2001.md).

**How it showed.** The cluster was down from 20:00 to 22:30, up for a minute, and down until 01:00. The lost hour from 21:00 read 0, with no mark.

**Cause.** At 22:30 the backlog could still count, so nothing was marked. Its minutes were then published, and no later leader knew of it.

**Fix.** After an outage of half an hour or more, all its minutes get an incident at once. The leader removes it when the producers must have caught up. It stays if another outage or another leader comes first.

**Cost.** Figures are `incomplete` for a third of the outage's length after it. A change of leader in that time leaves an incident for the operator to remove. A relapse after a shorter outage is still missed.

**Tests.** `OutagesTest`.
