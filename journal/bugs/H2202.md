# H2202: under a ceiling, the watch list stopped the service for a day

- **Found by.** A model tester of 6.0.0.
- **How it showed.** The seventh day got no plan, events or releases.
- **Cause.** Settings were checked without the watch list, which the planner adds.
- **Fix.** `PossiblePlans` gives every choice of keys that a catalogue can lead to. The ceiling and the forecast take the costliest. Under settings that 6.0.0 has accepted, a day that would take more than its share goes without the watch list.
- **Cost.** The largest accepted epsilon is a little lower. A rollup's `kept` table is now refused under a daily ceiling too.
- **Test.** The seeded `CeilingPlansTest`.
