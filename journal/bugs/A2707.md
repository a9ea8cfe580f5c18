# A2707: plays that doubled `fell`

**Found by** a model tester of 6.0.0.

**How it showed.** An artist's plays went from 3,000 to 6,000 under a daily rollup with `per_key = 4`. The movement read -600 to -600, `fell`.

**Cause.** Counts after the caps are lower bounds, and `Movement` subtracted them as if they were whole. A group's movement also dropped hidden keys, and the dashboard's arrows compared such counts too.

**Fix.** A period without an estimate, or with a hidden key, has no movement and no arrow. With `group_by`, as in reports, tracks stand in for a rollup that has no estimates. A delayed or incomplete movement keeps its value, and has no interval.
Where estimates are turned off, every figure is of the events that the caps let through. Movements stay there, and the table now says what they count.

**Cost.** A movement by tracks has their noise, and takes a look-up of every track. Under `lookups = "listed"`, few groups have a movement.

**Tests.** `StatedBoundsIT`, `figure-cases.test.js`.
