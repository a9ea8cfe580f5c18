# A2303: a sum over artists counted a duet twice

**Found by** a model tester of 6.0.0.

**How it showed.** Two artists with 1,200 plays gave "at least 2,200".

**Cause.** Nothing in `parts` said that keys from the catalogue share events.

**Fix.** `parts` has the values that the events carried. A sum with two keys that agree in those on one day is refused. If the events themselves named the artist, nothing changes.

**Cost.** Such sums are refused even if the artists share no track.

**Tests.** `WholeSumsTest.artistsAreAddedUpOnlyIfEachEventNamedItsOne`. The script and its control pass.
