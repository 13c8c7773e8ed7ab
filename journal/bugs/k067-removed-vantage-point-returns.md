# K67: a removed vantage point came back when its prober restarted

- **Found by** an independent model checking the clients' record.
- **Showed as** 20 paths at a removed vantage point, after destinations were added for all.
- **Cause:** a lease, an import or `destinations remove --vp` cleared the shard's own mark of removal.
- **Fix:** adds for all skip those that the catalog has as removed. See [the design](../one-order-of-edits.md).
- **Test:** `TestOnlyAnOperatorBringsAVantagePointBackAndThenItGetsTheCommonList`, `TestEveryVantagePointEndsWithTheEditsInTheCatalogsOrder`.
- **Cost:** each edit for all names the removed vantage points.
- **Failed attempts:** none.
