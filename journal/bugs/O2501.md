# O2501: a restore brought a removed incident back

**Found by** a model that tested the operator's tools of 6.0.0.

**How it showed.** An incident was added, backed up and removed. After the restore of one day, whole figures read `incomplete` again.

**Cause.** A restore took the union of both sides' incidents. Its twin: a cluster that was put back kept an incident that the backup had as removed.

**Fix.** Where only one side has an incident, the two audit logs say whether the other removed it later (`Incidents.restore`). That needs no new format, so it also holds before `finalize` and for backups of 6.0.0.

**What is left.** A removal is remembered for as long as the audit log has it, which is 10,000 orders, or 2 MiB in a backup. An older backup then marks too much, never too little.

**Test.** `IncidentsTest.afterARollbackAndRestoresInAnyOrderTheLastOrderAboutEachIncidentHolds`, which is seeded. It replaces the part of `ControllerBackupTest.incidentsComeBack` that demanded this bug. That a forgotten incident comes back is still tested there.
