# L35: two connectors spoiled a shared file of refusals

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Lines of over 8 KB were joined, so 176 of 16,000 refusals were not JSON.

**Cause.** A line and its end were written apart.

**Fix.** Each write holds whole lines.

**Cost.** None.

**Tests.** `RefusalFileTest`.
