# After the upgrade, a row that left the list stayed everywhere

- **Found by** an independent model, testing the running cluster.
- **How it showed:** It had been added under 0.3.0 with `--vp` and a label.
- **Cause:** The catalog did not know for which vantage points, and so kept it for all.
- **Fix:** The shards now know which had it before the list, so the catalog leaves that to them.
- **Test:** `TestAListTakesBackARowThatOneVantagePointHadBeforeTheUpgrade`.
