# A2711: one country's outage left worldwide rows unmarked

**Found by** a model tester of 6.0.0.

**How it showed.** Germany had 4% of the events, and its feed was held for an hour. A German hit's worldwide plays read 0 and `fell`, and then 800, `good`, for 400 in each hour.

**Cause.** A key without a region had only everyone's delays.

**Fix.** It is also marked if any region is. If everyone's delayed events are few but exceed two deviations of their noise, the read goes on to the regions of the day's 10,000 largest keys. That first test also keeps the noise of many regions from marking the world. A watch's lost backlog ([A2701](A2701.md)) follows the regions in the same way.

**Cost.** One region whose events are steadily late marks all short worldwide periods. Where some events always cross a period's edge, each worldwide read also reads all regions' delays: by the look-up's own deadline, about 25 ms for each day with 250 regions, and half a second for a day's quarters of an hour.
A region without one of those keys is missed. Going through all listed keys would find it, but takes seconds at a large service.

**Test.** `DelayMarksIT.andTheWorldwideKeysThatHoldThem`, the former expected failure.
