# What 4.0.0 left open, and has no bug of its own

A model listed all that the journal, the tests and the manual of 4.0.0 left open. Most rows have a file in [bugs](bugs), or a line in the README's known issues. These are the rest.

| What | Verdict |
|---|---|
| `declare-lost`, `abandon-day` and a wrong `declare-dead` drop acknowledged events. | No bug: to give that data up is what the operator orders ([L19](bugs/L19.md)). |
| Events that are refused as `late` set no `delayed` mark. | No bug: the counts are right, and the producers are told. A mark would publish something about events that no cap has charged. |
| Days that earlier releases planned keep their estimators' intervals. | No bug: a published value never changes. |
| A hidden row tells a label that its artist also records elsewhere. | No fix: the row would show a rival's plays, and its absence can always be seen. |
| A memory image that is resumed with its clock reuses noise. | It is a rollback in place, as in [L16](bugs/L16.md). |
| Under overload, one listener can delay others' events. | It is a stated assumption of the proof. No finite queue avoids it. |
| One copy's false audit alarm halts the cluster. | No bug: a release is withheld if its budget is in doubt ([the audit](ledger-audit.md)). |
| Disks fill while a release is withheld. | No bug: those rows exist nowhere else, and events get `retry` in time ([H16](bugs/H16.md)). |
| Five greedy tokens fill a lane. A download of 8 KiB keys is slow. | No bug: requests are answered rightly, or get 429 ([S5](bugs/S5.md), [R28](bugs/R28.md)). |
| A topic that takes less than the producer's `max.request.size` stops an export. | No bug: it fails with Kafka's reason, and loses nothing ([R31](bugs/R31.md)). |
| No whole day of the full size has been checked to its end. Amazon S3, ZFS and Kubernetes have not been run. | The manual says so. |
| `up` says "Serving." on a halted cluster if its own token was revoked ([O19](bugs/O19.md)). Alerts do not know of maintenance. | Not reached |
