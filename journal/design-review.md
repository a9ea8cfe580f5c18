# A review of the code's shape and of the manual

This is a model's review, by one that wrote none of the code. It is not an expert's.

## Method

The code was searched, not read line by line: for runs of six or more alike lines, for members that nothing names, for comments
that name something gone, and for the usual repeated plumbing (clocks, waiting loops, ports, threads, formats). The manual
was read whole, against each command's `--help` and the settings' parser. Scripts checked its links and anchors, and that the
options and tests that it names exist. The metrics and most limits were compared with the code. No example was run, and no
figure was measured again.

## What it found

The expectation was a private copy of each helper in each package. That was mostly wrong. Of the 60 largest pairs of alike
lines, nearly all are lists of options or fields, or the copies under `experiments/`. No Java file reached 400 lines, and one
constant was unused. Three test fixtures each implemented `ClusterView`; they now share `StagedViews`.

The limits and defaults that were compared matched the code. Its faults lay between pages: a node's files and ports stood twice, the
demo's settings passed for the defaults, the sampler's reserve had two unexplained values, and no page defined the terms
that all of them use.

## Left as it is

| Finding | Why it stays |
|---|---|
| The fixtures of `counter`, `ledger`, `raft` and the end-to-end tests each poll in a loop of their own. | They differ in their period, in what they tolerate, and in what they print on failure. One loop would change the timing of fault tests. |
| `FreePorts`, `Loopback` and `StagedNode` each find free ports. | They are in three modules, and two are test code. Sharing would take a test artifact. |
| `Tenure`, `PeerFeed` and `IngestEngine` each turn `nanoTime` into milliseconds. | It is one line each. |
| Failed futures are unwrapped in several ways: `RpcException.unwrap`, `Waiting`, `SealedBackups`, `Proposer`. | Each maps failures to its own layer's answer. `SealedBackups.await` has no time limit of its own, and relies on the RPC's. |
| `plan.EventSample` and `replay.Intake` each keep a count of the records read and refused. | It is a dozen lines. A third such reader should bring a shared one. |
| A day's 1,440 minutes are defined in `privacy`, `server` and the fault checker, and are a literal in `generator`. | `privacy` has no dependencies, and the checker should not share the server's arithmetic. |
| 28 class names are used in more than one package, such as `Catalogue`, `Releases`, `Judge`, `Segment` and `Standing`. | Each is clear in its package, but a search by name finds both. The worst are `Segment`, `Standing` and `Release`, whose pairs are both in the server. |
| Setting `caps.points`, even to its default, switches `repeats` to `"squared"` and turns estimates off. | It kept explicit caps checkable by hand, but it surprised. It was [changed later](estimates.md#the-default). |
| `--format` takes different values from command to command, and `--dir` is a node's folder for `node` and a cluster's elsewhere. | Each is explained in its command's help. |
