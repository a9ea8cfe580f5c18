# O30: a repeated `add-node` of several hosts added some twice

**Found by** a model that tested the operator's tools, as a lead. The model that fixed it reproduced it.

**How it showed.** An order for three hosts failed at the second. Another order took the third's id. The first, given again, added three more nodes, and left the second without a folder.

**Cause.** One clash made the whole order be planned anew ([O16](O16.md)).

**Fix.** The order keeps its nodes up to the first that clashes, and plans only the rest.

**Cost.** None.

**Test.** `NodeOrdersIT.anOrderForSeveralHostsIsFinishedAfterAnotherHasTakenItsIds`.
