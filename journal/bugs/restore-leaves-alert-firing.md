# An alert that opened after the backup fired for three days after a restore

**Found by** a model testing as an operator. It was a regression of [the longer validity](alertmanager-resolves-in-outage.md).

**How it showed.** The cluster was lost and restored, and the fault was mended. Alertmanager went on firing.

**Cause.** Only Alertmanager knew of that alert. The restored cluster finds the fault under a new id, and resolves just that.

**Fix.** For three days after a restore the leader reads each Alertmanager once a minute, beginning after five, so that a fault that lasts has its new alert first.
It resolves the alerts that have the labels of one of its rules, that it does not know, and that nobody has posted since the restore or for five minutes. Their text says that they were forgotten, not mended.

**What failed.** The time of the last posting was first worked out from the alert's end. Alerts of 0.3.0 are valid for only 15 minutes, so a rehearsal beside a live cluster of that release resolved its alerts each minute. A model testing the fix found that. Alertmanager's own `updatedAt` is now used.

**Rejected.** Giving them an end 15 minutes ahead would leave the choice to Alertmanager's merging of two ends. An id of the cluster in each alert is not in alerts or backups of 0.3.0. A shorter validity brings back the false all-clear.

**Test.** `TestARestoredClusterResolvesOnlyTheAlertsThatItHasForgotten`, and the tester's story with a real Alertmanager, since its mock cannot be read.

**Cost.** The servers must be allowed to read alerts. One whose rule has been renamed or relabelled stays. If another cluster has the same Alertmanager and the same rules and labels, and has been down since before the restore, its alerts end too, until it is back.
