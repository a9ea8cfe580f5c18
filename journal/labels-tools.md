# Sign-on, and sums in other tools

A trial as a customer found that a label could get neither a login nor its own week: in a week's export DuckDB saw 13 rows, and 31% of the label's events were absent.

## Where a group's rights live

| Option | Verdict |
|---|---|
| A `[sign_on]` table in the settings | The first plan. Settings take effect with a later day and are not in the view that nodes follow, while taking access away must work at once. |
| A cluster token made at each sign-in | Every sign-in would write to the controller's log, and grow the view. |
| **A token that names a group, and has no secret** | Chosen. Scopes, limits, revocation, the audit log and backups needed no new code. A label also cannot multiply its allowance of look-ups by adding accounts. |

The node speaks OpenID Connect, through Nimbus. A browser library was the first choice, since it needs no route that works without a token, but the two WebJars that were tried could not be fetched.
Those routes read no body and share 32 threads, and a node contacts only issuers that a token names.

A real Keycloak found two faults that the staged provider had passed. It demands PKCE in the device grant too, which RFC 8628 does not have. And Nimbus's `toJSONObject` holds identifier objects, which Jackson wrote as objects.

## Intervals in SQL

A count's interval needs only variances. An estimate's has fourteen terms that add, and is not linear in them: a sum can show an early timing that none of its keys shows, and can be sound although each key's estimate is withheld.
So the export has all the terms, and `examples/sums.sql` repeats `Estimate`'s formulas. `LabelsWeekIT` holds the two together, to the last digit, under real noise.

Hours of one day share noise, so their variances do not add. Exporting covariances was passed over, since the cluster can give any longer period directly. The macro refuses such a sum.
