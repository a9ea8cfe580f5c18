# O211: `admin recover` broke off if the lost cluster had abandoned that day

**Found by** a model that tested backups and the object store, and had not written them.

**How it showed.** The first restore failed, and the cluster stayed halted.

**Cause.** A refusal was passed over only for an open checkpoint, whatever its reason.

**Fix.** A day is left out only if it is not over, has expired, or the cluster has more of it. Any other refusal fails.

**Cost.** A restore before the abandonment now fails for an open checkpoint of an earlier day that it cannot take.

**Tests.** `ObjectStoreIT.aSecondLossRestoresTheAbandonedDayAndChoosesNoHistoryUnasked`. The case's script was run with `take-over-store` added, without which the abandoned day is not stored.
