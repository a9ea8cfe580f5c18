# G13: searches missed names as people type them

**How it showed.** `beyonce`, `deja vu`, `don't stop` with a straight apostrophe, and an artist with a title all found nothing.

**Cause.** The search folded case only, and sought the whole text within one name.

**Fix.** `Search` folds both sides: compatibility forms, accents, letters such as ø and ł, apostrophes and dashes. Each word may lie in another name. Marks that make another syllable, as in Japanese, are kept.

**Tests.** `SearchTest`, `AnalystsIT` and `dashboard/test/answers.test.js`.
