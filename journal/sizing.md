# Sizing a cluster

`plan` and the self-set caps both need to know what a listener takes. `ListenerSize` adds up a slot's parts, and multiplies them by factors for the plays since the last checkpoint.

## The model beside its measurements

These are peaks over a day of `bench/run judging-once --leader-only`, one run each, in bytes a listener. **The factors were fitted to these same runs,** so the table shows the fit and is no independent check.

| Listeners | Counted events each | Memory: measured, model | Disk: measured, model |
|---|---|---|---|
| 59,909 `tidewell`, 8,700 points | 1,628 | 6,931; 6,990 | 25,214; 26,760 |
| 29,998 with three rollups | 1,627 | 13,212; 13,310 | 32,522; 36,240 |
| 402,087 ordinary | 41 | 782; 780 | 1,660; 1,580 |
| 301,313 with three rollups | 41 | 2,150; 1,850 | 3,070; 3,190 |

The model takes listeners to stay in one region, so that keys which differ only by it share a list.

A node leaves 13/24 of its memory to slots and counters, if its JVM takes at most 0.9 GB of 4 GiB. Three local nodes at 23,000 events a second each had 0.88 GB resident after a minute, and grew by 0.08 GB a minute with their listeners. So the JVM took about 0.8 GB.
A heap that has grown to its limit takes 0.5 GB more. Slots would then take turns if a zone failed late in the day.

## Points are not events

Self-set caps were held to the memory by taking each point for one event. A heavy listener's event costs about three, so on 198 small machines Tidewell would have got 2,700 points, even with half of the memory allowed.
The nodes know their real use, but caps that followed it would leak. The day's tally of counted events is already published with noise, so `MeasuredDay` divides that by the points that were asked for within the caps.
A ratio from small caps is too high for larger ones, so tight caps rise over a few days.

## Tidewell's day

These are `plan`'s rules on its default sample, for one-core machines with 4 GiB and disks of 32 GiB, and 320 million keys in all.

| | 3.0.0 | 8,700 points | 16,000, which the caps set themselves to | Aim |
|---|---|---|---|---|
| Without rollups | 591 | 177 | **213** | 200 |
| With three | 1,605 | 330 | 396 | 400 |

**The first aim is missed by 7%.** The second is met only while the rollups' own keys are left out. A sample of a tenth the size chose 20,000 points and gave 237 and 441, with a factor that was then 4% higher.

Since then the figures are 204 and 399. With disks of any size `plan` still gives 204, so memory binds, and packed effects on the disk do not help. No saving of memory was found, and the aim stays missed by 2%.
[The memory that a busy node really has](excerpts.md#the-memory-that-a-busy-node-has) then raised the first to 270.
