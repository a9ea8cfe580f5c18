# A2706: a movement's interval missed a rise

**Found by** a model tester of 6.0.0.

**How it showed.** Two days read 1,000 to 1,001 and 5,484 to 11,996, and the true rise of 10,000 read 4,500 to 5,300.

**Cause.** `Movement` took only the doubts that lie towards zero, which suits the test of `moved`, and used them for both ends.

**Fix.** Each end takes the periods' opposite ends. What lies beyond the noise adds up whole, and the noises combine as before. So without noise the interval holds whenever both periods' own do, and without bias it is as narrow as it was. A movement whose interval holds zero is never `moved`.

**Cost.** Intervals are wider, most of all upwards. A steady key's biases mostly cancel between two periods, but nothing published says when they do.

**Tests.** `MovementTest`, `StatedBoundsIT`.
