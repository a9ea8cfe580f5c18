# O2319: ids in the catalogue split an exported key

**Found by** a model tester of 6.0.0. `latest` had two rows for one artist and region, and a reconnection ended the export.

**Cause and fix.** See [A2806](A2806.md). A key that has gained a field is another key, so the export stops as for O2309, and the later days need another schema.

**Test.** As for O2309. Its script and control pass.
