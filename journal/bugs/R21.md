# R21: sound CSV waited in an open pipe

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Fewer than 16 rows that end with a separator, or any with CR line ends, were not sent.

**Cause.** The usual width was learnt from 16 rows, and the format's guess looked for an LF.

**Fix.** The width is learnt from the rows that come within 5 s, and the guess stops at a CR too.

**Cost.** None.

**Tests.** `OpenPipeTest`.
