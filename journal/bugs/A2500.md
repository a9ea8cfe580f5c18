# A2500: the restore of an expired day deleted its incident

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** A marked day expired, and was restored from a backup by hand. Its count came back without the mark.

**Cause.** Each change of the incidents dropped those before the first retained day, and a restore merges them before it lowers that day. The same pruning unmarked an export's old rows (A2302).

**Fix.** The pruning is deleted. An incident stays until an operator removes it.

**Cost.** Those of expired days count towards the limit of 500.

**Test.** `IncidentsTest.anIncidentOutlastsItsDays`.
