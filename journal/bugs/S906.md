# S906: a node without room went by the old catalogue all day

**Found by** a model that tested 5.0.0 with a nearly full disk, and had not written it.

**How it showed.** Hours after a new catalogue had moved a track and put off an album, that node gave the former label the track's plays, and any analyst the album's title.

**Cause.** A node answered from the catalogue before until its copy of the new one arrived, however long that took.

**Fix.** The fallback is gone. Reads wait for the copy during the 5 s after the first one missed it, and then get 503, which sends clients to another node.
A fallback of a minute would still leak for that minute, and nearly every token has a scope or the embargo, so none was kept for the others.

**Cost.** While a large catalogue spreads, nodes that take over 5 s to copy it refuse reads.

**Test.** `CatalogueTest.aNodeThatLacksTheNewestNeverAnswersFromTheOneBefore`.
