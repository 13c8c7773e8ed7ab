# K70: after a restore, running probers ignored budgets and `resume`

**Found by** three independent models, testing the prober, replication and the operator's tools.

**How it showed.** A rule was changed between a backup and its restore, while the probers ran on. With a budget of 10 set and shown, one
sent 190 probes a second. One that was paused after the backup stayed paused, with its routes served as current.

**Cause.** A prober ignores any policy version, term or epoch below those that it has seen. A restore rewinds all three, yet looked to the
prober like the same cluster, since the backup named it as the lease's holder. Only the term was lifted.

**Fix.** A higher epoch already makes a prober forget its term and policy, so the leader grants one whenever the prober may have seen
another history (`lease.Warden.Ask`). A grant records the restored cluster that made it, and one from a backup is never renewed. A holder that
reports a higher epoch or term than the leader's gets a new grant too. Each is above the caller's epoch. Probers of 0.1.0 need no change.

The lost cluster may have given the lease to a process that the backup never knew. So a restored one lets a lease run out before its first grant.

**Tests.** `TestARunningProberObeysTheClusterThatItNowCalls`, `TestARestoredClusterWaitsOutTheLostOnesLeases`,
`TestAProberThatWasPausedAfterTheBackupRunsInTheRestoredCluster`.

**Cost.** Probing resumes 9.2 s after a restored shard has its leader. Grants and lease records gained a field.

**What remains.** A restored cluster uses again the event ids that were given out after the backup. A running prober's clock never steps back, so
a restore undoes a leap of the clock only if the probers are stopped first.
