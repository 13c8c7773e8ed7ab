# After a restore, an outage that had fired in the backup paged nobody

**Found by.** A tester, a model.

**How it showed.** The backup was taken while an outage fired. That was repaired, with an all-clear. The paths went dark again, the backup was restored, and no notice came.

**Cause.** The restored state said that the webhook had been told.

**Fix.** The alerts that fire at a restore are noted, and announced again if they still do when they could have ended: 45 s for an outage, the hold and 90 s for other alerts, five minutes for a slow link.
Announcing them at once would page for every fault that the backup happened to catch. Forgetting who was told would leave a pager firing if the fault is over.

**Test.** `TestAnOutageThatOutlivesARestoreIsAnnouncedAgain`, and the others in `restored_test.go`.

**Cost.** A webhook that never got an all-clear gets a second `opened` with the same alert's id. So does one whose outage is over, if its prober has not come back in that time.
The [judge of pages](../../internal/lab/paging) counts that second `opened` as a double page, as in its stories 38 and 74.
