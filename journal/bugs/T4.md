# T4: tests that depended on a secret's luck, or on a sleep

**Found by** a model that read the tests and the journal, and had not written them.

**How it showed.** `CommandsIT` once failed on an estimate that followed from a cluster's random secrets. Four more end-to-end tests had fixed margins and no stated chance of failing.

**Fix.** `FixedSecrets`, in the tests' fixtures, is a security provider that seeds the days' secrets and the clusters' hash keys, and nothing else. The product gains no switch. `EstimatesIT`, `KnownKeysIT`,
`PreferredKeysIT`, `SelfSetCapsIT` and `CommandsIT` use it, with their margins unchanged and the first seed that was tried. Three unit tests' helpers have fixed secrets. `FullDiskIT` and `ExactCountsIT` wait for conditions where they
slept, and `PreferredKeysIT` publishes the release that its plan needs before the plan is due.

`LostLedgerIT` reads the nodes' logs until every copy has the entries. `KafkaIT` follows the connector's metrics through two turns to commit. `RpcTest` waits for a second ping, which comes only once the first is judged.

`RpcTest` also pings a link on every event loop between its requests, and trickles until the server shows life. `FullDiskIT` waits for the end of its order to move the clock.

The tests that allow real noise six or seven deviations fail less than once in a million runs, and are unchanged.

**Test.** `FixedSecretsIT`.
