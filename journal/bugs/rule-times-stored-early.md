# Alerts stored new fields while an upgrade rolled

**Found by** a model, reading the change that made rules page by outage.

**How it showed.** Only in the code and in a test: a new leader stored two times for each rule that 0.3.0 does not know, and would drop.

**Cause.** Nothing asked for the cluster's version.

**Fix.** Each look says whether version 2 has begun, and no time is set before it has.

**Test.** `TestRulesStoreNoTimesUntilTheUpgradeIsOver`.

**Cost.** See [paging by outage](../paging-by-outage.md).
