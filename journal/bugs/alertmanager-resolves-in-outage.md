# An outage of the cluster resolved its alerts

**Found by** a model's review. It was a known issue.

**How it showed.** Alertmanager sent "resolved" once no server had run for 15 minutes.

**Cause.** That was how long a posted alert was valid.

**Fix.** It is valid for three days, as long as a notice waits for a webhook. Closing never depended on expiry.

**Test.** `TestAFiringAlertOutlastsTheClustersOutage`. The test with a real Alertmanager shows that closing still resolves.

**Cost.** An alert that fires when its receiver or cluster is removed stays for three days. An outage of every server for longer than that still resolves it.
