# A2802: a day whose files lay deeper was closed with no plays

- **Found by.** A model tester of 6.0.0.
- **How it showed.** The import ended with 0, and the right files were then refused.
- **Cause.** Objects that the pattern did not match were dropped in silence, and only the total of all days was judged.
- **Fix.** `ImportInput` refuses data files that a pattern passes over in a partition or subfolder, in a bucket or on a disk. `DayEvidence` refuses an empty day.
- **Cost.** `--leave-out` and `--accept` are needed where that is intended.
- **Test.** `ImportInputTest`, `DayEvidenceTest` and `ImportIT`.
