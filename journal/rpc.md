# The RPC layer

## The problem

Raft, deltas, look-ups and ingest all cross the network as requests and answers. Before the design, a small request and
its reply had been measured at 55–107 µs of the sender's CPU on a one-core machine. Such a node may have 1,000 peers on
several connections each, and 200 producers, so the cost of a message and of an idle connection both count. The client
library must also stay free of dependencies, which rules out gRPC and Netty.

## Virtual threads, then selectors

The first version was the obvious one on Java 25: blocking `SSLSocket`s, a virtual thread reading each, and one started
for writing. The guess was that virtual threads make hand-offs nearly free. On one core that held. On 32 cores a call
cost ten times as much. A call passed through the caller, a writer, the JDK's poller, a reader, another writer, the
poller and another reader, and on this virtual machine each wake of a sleeping core costs tens of microseconds.

Tuning the scheduler did not rescue it. For a plain-text echo with both ends in one process, CPU per call was 785 µs by
default, 570 with `jdk.pollerMode=1`, 415 with one carrier thread, 337 with both, and 57 when pinned to one core.

The second version has two to eight selector threads and `SSLEngine`. A sender encrypts and writes on its own thread
while the socket has room, and handlers run on the selector thread, so a call wakes one thread at each end. Buffers
belong to threads instead of connections. Handshakes stay off the selectors, and [have threads of their own](scale.md#a-storm-of-connections).

| `bench/run client`, caller / server | Virtual threads | Selectors |
|---|---|---|
| 100-byte call, 32 cores with some idle (load average about 10, and about 40) | 500–516 / 481–483 µs | 78–80 / 46–47 µs |
| The same, all cores busy, run side by side (load about 100) | 86–98 / 91–106 µs | 24–39 / 17–20 µs |
| The same, both ends pinned to one core | 53 / 38–40 µs | 21–27 / 14–18 µs |
| Each byte of 1 MiB, side by side | 1.1 / 1.4 ns | 0.75–1.1 / 0.64–1.0 ns |
| Heap of an idle connection, caller | 47 KB | 5.5 KB |

The machine was shared, and the first row compares runs under different loads, which flatters the selectors. The price
of the change is that a handler that blocks now delays other connections too. A selector thread logs any message that
holds it for 2 s. The first version is in `experiments/rpc-virtual-threads`.

## Finding a dead peer without steady pings

After a partition TCP may wait minutes to retransmit, so a silent socket has to be replaced. A ping a second to each of
1,000 peers would take several percent of a core. Closing on any time-out would punish long polls and set off TLS
handshakes on a node that is already overloaded. So a peer is pinged only when a call starts or times out after a second
of silence, and is dropped after three more. Idle and healthy connections send nothing.

Reading the rule again found a flaw: on a slow link the ping waits behind the caller's own long request, so the caller
could drop and resend for ever. The server now sends a pong each second while a frame is arriving.

One timer for each connection stands for all its calls' time-outs, so a call that is answered in time does not wake the
timer thread.

## Certificates

Each cluster has its own authority, whose key no node holds. Certificates start a week in the past, since a clock that
is wrong by a day is in the fault model. A key manager reads the node's files again when they change, and takes a pair
only if the key fits the certificate, so a renewal needs no restart and a half-finished one does no harm. A new
authority does need a restart, and there is no list of revoked certificates: a removed node's stays good until it expires.

A one-off stress run pushed 5 GB each way through one TLS connection from eight threads, with key updates forced every
2 MiB, then opened and abandoned 700 connections. It found no wrong byte and no leaked descriptor.
