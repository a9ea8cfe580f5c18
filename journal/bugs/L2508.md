# L2508: `Backed up` trusted a copied plan of the open day

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** A live store was copied in the order of its names. After the move `Backed up` named 12:10, and no minute of that day could be restored.

**Cause.** A plan that existed passed for a whole checkpoint.

**Fix.** `OpenDay` asks `StoredDay.reaches` about any plan that this leader has not written or checked, and uploads the day again if a piece is missing. The tests' cluster had its own copy of that code, and now runs the real one.

**Cost.** One listing of the day's pieces after a change of leader or store.

**Test.** `LastCopyTest` moves to copies that lack pieces, and demands every piece of the minute that is called backed up.
