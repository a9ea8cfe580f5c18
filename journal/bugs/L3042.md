# L3042: the slower of two changes of the catalogue is not refused, and undoes the faster

**Found by** a model that tested the operator's tools and had not written them.

**Promise** (reference/catalogue.md). "If two changes overlap, the slower is refused and can be sent again."

**Steps.** There is no fault. Store a catalogue in which the track `new` is released on 7 March. Start `admin catalogue store` of 2 million records that still have that date, as a nightly job would.
While it uploads, run an `admin catalogue update` that puts `new` off to April, and let it succeed. Move the clock into 7 March, and look the track up as an analyst.

**Expected.** The store fails, so that its operator knows of the overlap, and April holds.

**Got.** Both commands exit with 0, and neither warns. The update is gone, and the analyst reads the title on 7 March. It showed 2 of 2 times.

**Control.** If the update follows the store, the title stays hidden.

**Cause.** The controller does refuse, with 412. But `Api.withTicket`, in `cli`, answers a 412 by drawing a new ticket and sending the order again, for up to 45 s. So the promise holds only for uploads that take longer.
By reading, the same goes for an `update` of the same track, for `catalogue remove`, and for a `config apply` that another has overtaken.

**Idea for the fix.** Tell an overtaken order from an expired ticket, and fail on the first. An update could be sent again only if the other change touched none of its tracks. See also [L3043](L3043.md).

**Fix.** An upload gets one ticket, and the command fails if it is overtaken. Other orders are still sent again: they are given anew by someone who waits for the answer, while a file was written before the change that it would undo.

**Test.** `OvertakenUploadTest` failed before.
