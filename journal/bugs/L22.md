# L22: a shorter retention erased a day before the printed day

**Found by** a model that tested releases and retention, and had not written them.

**How it showed.** At 23:30 on 8 March, `config apply` said that the settings held from the 10th. Old days were erased half an hour later.

**Cause.** Every other setting is frozen with a day's plan. The retention was read from the newest settings.

**Fix.** It is frozen with the plan too. A midnight goes by the longer of the beginning day's and the newest, so an operator can take an order back up to the last moment.

**Cost.** A day's record has a new field. A plan that an earlier release froze lets nothing expire.

**Tests.** `RetentionTest`: `aShorterRetentionBeginsWithTheFirstUnfrozenDay` and `aLongerRetentionHoldsAtOnce`.
