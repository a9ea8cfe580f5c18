# O2206: a smaller delta let the total pass the ceiling

- **Found by.** A model tester of 6.0.0.
- **How it showed.** A signed statement had 3.72 under a ceiling of 3.
- **Cause.** Settings were checked at the ceiling's delta, and totals are stated at the days' own.
- **Fix.** Settings must fit at their own delta.
- **Cost.** Settings whose delta is below the ceiling's get a smaller epsilon. Those that 6.0.0 has accepted stay until they are changed.
- **Test.** `CeilingPlansTest`, which draws the delta.
