# S22: one key in many groups took quadratic time

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** A look-up of one track in 40,000 playlists took 46 s, and one in 250,000, which is allowed, got no answer and kept a core busy.

**Cause.** Each repeat of a key copied its list of groups.

**Fix.** Beyond 16 groups, a key's are a set, whose memory is reserved.

**Test.** `ReadTest.oneKeyMayBeInAsManyGroupsAsALookUpHasKeys`.
