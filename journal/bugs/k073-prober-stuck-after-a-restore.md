# K73: after some restores a prober never probed again

**Found by** three independent models, testing the prober, replication and the operator's tools.

**How it showed.** After a second restore of one backup, or a restore that followed a start with an empty directory, a running prober
sent nothing and logged "probing". So did a restarted one whose spool was dated ahead of the restored cluster's clock.

**Cause.** The first two are [K70](k070-restore-and-running-probers.md): every reply had a lower term or epoch than the prober had seen.
In the third, one result dated over a minute ahead made the leader refuse each call, and the prober sent the same batch for ever.

**Fix.** As for K70. Results that are dated ahead of both clocks are dropped from their batch with a warning (`lead.DropAhead`), and the rest is stored.
Within one cluster no result is that far ahead of the log. Keeping them for later would be worse: when their time came they would replace newer routes.

**Tests.** `TestARunningProberObeysTheClusterThatItNowCalls`, `TestASpoolThatIsDatedAheadHoldsNothingUp`.

**Cost.** Such results, which no cluster had acknowledged, are not stored. Their paths are measured again.
