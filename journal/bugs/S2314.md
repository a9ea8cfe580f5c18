# S2314: `/v1/incidents` named a rival's key

**Found by** a model tester of 6.0.0.

**How it showed.** A token with `distributor=Harbour` was told of `distributor=Rival` and its track.

**Cause.** The endpoint had its own rules of what a scope shows, which never compared a value with the scope.

**Fix.** `KeyJudge` decides, as for every other read. An incident is left out unless it can mark a key that the token may see, and names only what the token may be told. With `?key=`, a copy gets just those that mark its own key.

**Cost.** If a token can see a key without the track, such as its label's total, a rival's incident marks that key, so the token still learns its times.

**Tests.** `CopiesTest`, whose three tests of incidents failed before. The script and its control pass.
