# H2653: on a saturated node no download ended

**Found by** a model's study of 6.0.0 on nine real servers.

**How it showed.** In four minutes after a restart, none of 121 downloads ended, and 13 of 133 look-ups of 2,000 keys ended within 5 s. Three local nodes on one core showed the like: 4 of about 15 downloads, and 1 of 6 look-ups.

| Cause | Fix |
|---|---|
| All downloads shared the one turn, chunk by chunk, so each took as long as all together. | A token has two at work, or one for each core. The others wait in order. |
| A look-up waited for that turn while a download held it and waited for the counters. There it queued behind their scans again. | Look-ups have a queue of their own on both ends. |
| A reader who had given up was noticed only at the first write, after the costly first page. | A request that has waited 2 s reads its connection before it goes on. |
| Reads are to get an eighth of a saturated core, but their threads ranked lowest and got about 3%. | While they are held to the eighth, they rank with the verdicts. |

**Cost.** A caller that closes its sending side and waits gets 408 if the node is that busy. A token's third download on one core gets 429 if the first two last over 20 s more.

**Test.** `BusyReadsTest`. Only a loaded cluster shows the threads' ranks and the counters' queues.
