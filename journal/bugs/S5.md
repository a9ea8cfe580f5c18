# S5: one token's slow uploads gave all others 429

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** One analyst began 130 look-ups and sent their bodies slowly. Every read with another token got 429.

**Cause.** A lane's places and memory were not divided among tokens. The same code serves producers.

**Fix.** When a lane is full, a token that holds under a sixteenth of it still gets that much, of places and of memory, from a further quarter. One token keeps the whole documented limit, which equal shares would have taken away.

**Cost.** A lane can hold a quarter more than before. Five greedy tokens together can still fill it.

**Test.** `AdmissionTest.aTokenThatFillsTheLaneLeavesOthersASmallShareEach`.
