# S42: drafts of known keys kept the controller's leader collecting garbage

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** On heaps of 640 MiB, with 260,000 listed keys, the largest look-ups, large posts and a catalogue that was stored again after 23:00, the leader spent 44 of 53 s in full collections. Posts got 503, and once there was no plan after 464 s.

**Cause.** A new catalogue or a new term began another draft and left the old one running. No draft was in any budget.

**Fix.** `KnownKeysDrafter` outlasts terms and makes one draft at a time. One that is outdated stops at its next page or key. A draft borrows its heap from the reads' lane. If the lane's budget cannot hold it, it takes the place of the one request that may go beyond, and waits up to five minutes for a present one to end.

**Failed attempt.** A wait of 10 s. On busy cores the largest look-up took over a minute, the draft ran beside it, and the collections were as before.

**Seen after it,** in one run of the same case: the leader spent 8 of 79 s in full collections, like the other nodes, no post got 503, and the plan had known keys after 92 s. One of the two stores still took over 25 s.

**Cost.** While a draft runs, large reads on the leader may get 429. A large read that outlasts the five minutes still runs beside it, since a slow reader must not decide a plan. A plan that is already late waits for seconds only, so a large read can then cost it its known keys.

**Tests.** `KnownKeysPlannerTest.aDraftThatIsOutdatedStopsAndGivesItsHeapBackBeforeTheNextBegins`, `AdmissionTest.aLargeLoanFollowsTheRequestThatIsBeyondTheBudgetAndComesBeforeTheNext`.
