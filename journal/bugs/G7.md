# G7: days from a local midnight were UTC days

**How it showed.** `get --per 1d --from 2026-03-05T00:00:00-05:00` gave UTC days, and did not say so.

**Cause.** The command turned `--from` into an instant, and periods could only start at midnight UTC.

**Fix.** Reads take a `zone` for their periods and plain dates, and `per` without one takes the offset of `from`. `Cadence` walks the zone's calendar, so days have 23 or 25 hours
when the clocks change. Local rows start with `period_start`, since their last minute lies on another date in UTC.

**Tests.** `LocalDaysTest`, `CadenceTest` and `AnalystsIT.daysAreLocalOnesFromALocalMidnightOrInAZone`.
