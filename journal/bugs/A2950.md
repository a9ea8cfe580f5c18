# A2950 to O2959: the dashboard

**Found by** a model tester of 6.0.0, in Chromium.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| A2950 | An open page of yesterday, and its CSV, stayed `fair` after an incident was added. | Answers were kept until the catalogue changed. | They are kept for one state: the latest release, the catalogue and the incidents. The release covers the twins, a `delayed` that comes later and an embargo that ends. |
| A2951, O2952 | A typed date became another, or the year 0026. | The field acted on each key, and the page then overwrote it. | `date-field.js` serves all three fields. A typed date acts with its eighth digit, with Enter or on leaving. Until then the field says which figures stand. |
| A2953, O2954 | Paris became Pacific/Apia, and Back went through other zones. | A `select` jumps on each key. | It is a text field with suggestions. It takes a name, a former name or a city, and no abbreviation. |
| A2955 | Two albums of one name without ids were added up, also by `get`. | Nothing looked at whose tracks they were. Its twin: a sum of tracks added up two artists or albums that had different ids. | `Namesakes` refuses such a look-up, and names the choices. |
| A2956 | An incident's hours had ordinary bars with whiskers. | The chart knew only `delayed`. | They are red and have no upper end, and both pages explain the word. |
| A2957 | A link to a rival's artist showed the label's own of that name. | `Names` dropped a lone name's id before comparing it. | It compares first. |
| O2958 | The sticky column covered the last card, and the catalogue's results lay below the screen. | Layout | The column has a box of its own, and the results come first. |
| O2959 | Five small ones | | A search is repeated with each release. File names have the id. Periods since a release are saved in UTC. A scope's refusal is in words. An exact title is no "other spelling". |

**Which records are one album.** Those that share an id, a track or an artist, or else a label and a date. A compilation without an id or a date looks just like two artists' albums, so it is refused too.
A ranking by `album` is by name, as it is asked for; the page says so where the catalogue has no ids.

**Cost.** An open page asks for the incidents each second, and a past day's page and an open search are read again each minute. A look-up of an album, or of an artist with ids, goes through its records once more. Neither was timed.

**Tests.** The twelve cases of `typing.test.js`, which type key by key, all failed before. `CatalogueTest` has the namesakes and the link's id. These bugs have no scripts.
