# A slow flap's second alert erased the first

**Found by.** An independent model testing alerts and access.

**How it showed.** Two alerts opened within a minute, and `alerts` listed one.

**Cause.** Opening an alert, or a merge, deleted the event's earlier one.

**Fix.** Both stay. Alertmanager is given only the latest, since they have the same labels.

**Test.** `TestASlowFlapsAlertsAreBothListedAndOnlyTheLatestIsPosted`.

**Cost.** Two listed alerts may have one id.

**Attempts that failed.** None is on record.
