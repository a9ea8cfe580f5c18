# O2206: a smaller delta let the total pass the ceiling

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A signed statement had 3.72 under a ceiling of 3.
- **Cause.** Settings were checked at the ceiling's delta, and totals are stated at the days' own.
- **Fix.** Settings must fit at their own delta.
- **Cost.** Settings whose delta is below the ceiling's get a smaller epsilon. Under those that 6.0.0 has accepted, `CeilingGuard` plans each day with the largest epsilon that fits. That replaced dropping their watch list.
- **Test.** `CeilingPlansTest`, which draws the delta. Its case of 6.0.0's settings gave 1.14 under a ceiling of 1 before.
