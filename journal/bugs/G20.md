# G20: ordinary set-ups that failed, or failed without their cause

**Found by** a model that tested the release and had not written it.

| What happened | Now | Test |
|---|---|---|
| A catalogue's `20260306`, `1999-00-00` or `4/26/2024` was refused, with no option. | Dates that start with their year are read, and others by `--date-format`. | `CatalogueImportTest` |
| A node whose name did not resolve printed only an exception's class. | It names the host, and `--bind`. | None, as it would depend on the machine's resolver |
| An underscore in a host was refused without being named. | It is named, in `--hosts`, `--url` and `--schema-registry`. | `HostsTest` |
| A node with 512 MiB started, and asked for more nodes. | Under 768 MiB it refuses to start. | `NodeCommandTest` |
| Log shippers take 207 for a failure. | `?refusals_ok=true` gives 200. The default stays, since documented programs tell refusals by it. | `IngestTest` |
| `promtool check metrics` has remarks on names. | Unchanged. New names would break users' alerts and dashboards, and change no value. | |
