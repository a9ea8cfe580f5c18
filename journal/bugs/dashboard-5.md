# Eleven faults of 5.0.0's dashboard

**Found by** a model that used the pages as a new analyst would, and had not written them.

| How it showed | Cause | Fix |
|---|---|---|
| Two albums called "Greatest Hits" were added up | Pages and rankings went by names alone | Links, comparisons and groups carry the id. A name with several ids asks which is meant, and a page names its artists and labels. |
| Typing "Asia/Kol" chose Aden | The `/` shortcut took the key, and Chromium lists former names | Lists keep the key, and renamed zones have their present names. |
| Going back added a country | A track's page set the ranking's filter | The address says which filters the link added, and leaving takes them off. |
| A wrong date blanked the ranking, or a page's totals | Each typed date became the address | A day without counts gets a note under its field, and the figures stay. |
| A typo blanked a label's page | The chart's 404 failed the whole page | It is told under the form. |
| A misspelt title was charted as noise | Without a `title` column, any text passed for an id | A catalogue's lack of it is told beside the field. Names are found in any case. |
| An unlisted artist could not be found | Searches went through listed rows | `GET /v1/catalogue/names` |
| No page had a download | | The page writes what it has drawn. Asking the node again would give other columns, and the figures of a later release. |
| A label's page was slow, and once went blank | It summed all tracks just to learn that the label exists, then made its reads one after another, and gave up on each after 10 s | It asks the catalogue, reads its parts together, and waits 30 s. |
| Smaller ones | | A zone that a rollup cannot serve gets a note. "Since release" starts at the time. Tracks of one title get their artists. A line with over a fifth of gaps is drawn from counts. |

**The search of names has no index.** It reads every record, or a label's own by the file's index. An index of distinct folded names would answer in milliseconds, but needs heap or a new stored form.
So the page runs one search at a time, beside the ranking, and drops those that typing has overtaken.

**Tests.** `profile.test.js`, `own-rollups.test.js` and `questions.test.js`, and `CatalogueTest` and `ScopeTest` for the names.
