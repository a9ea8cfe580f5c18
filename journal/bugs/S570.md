# S570: an album that was put off and then withdrawn was named, if its single stayed

**Found by** a model that tested the fix of [S377](S377.md). 4.0.0 has it too.

**How it showed.** A track was out as a single, and on an album of 7 March. The album was put off to April, and its record then taken out. On 7 March an ordinary analyst's top named it.

**Cause.** Only whole tracks' last records were kept and asked. With the single still there, the album was judged by its first date.

**Fix.** Once a track has lost a key's details, its records that came after the counted day and went again must be out too. `KeptEditions` keeps those with a later date than a counted one. The format is the same, but a node of 4.0.0 still judges as before, and an upload to it drops them.
Asking only the last record with the album's name would miss an album that was renamed as it was put off.

**Cost.** More editions are kept. A name that has left a track stays hidden until the latest date among those records, even if that was another album's, or was brought forward again.

**Test.** `HistoryTest.anAlbumThatWasPutOffStaysHiddenOnceOnlyItsSingleIsLeft`.
