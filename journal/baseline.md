# The baseline

Baseline commit: 680604eaa88e89568467965275410352cdae3a87

It is the first commit that does the whole job and has `bench/run main`. Both runs were on a 32-core AMD EPYC (Zen 5)
virtual machine that other builds and clusters were using hard, with a load average of 45 to 80. They are single runs.
To compare with this commit, run it again beside the other one.

| | `bench/run main` | `--rate 500k --minutes 1` |
|---|---|---|
| Offered, events a second | 1,500,000 | 500,000 |
| Acknowledged | 816,000 (515,000 to 1,313,000 over ten seconds) | 500,200 |
| Events per CPU-second | 109,600 | 77,830 |
| Cores: servers, client | 7.0, 0.5 | 6.1, 0.4 |
| Acknowledgement p50, p99 | 51 s, 90 s | 197 ms, 876 ms |
| Release lag | 1.9, 1.7 and 0.6 s | 3.4 s |
| Memory of the three nodes | 27 GB | 9.4 GB |
| Counts | right | right |

The first run did not hold its rate, so its latencies measure the backlog, and its lags do not count. The servers used
only 7 cores, and the rate rose and fell with the machine's other work.
