# A sync that only changed weights gave a vantage point the whole table

- **Found by** an independent model, testing the running cluster.
- **How it showed:** One with a list of its own went from 2 paths to 202, though the sync said that it added nothing.
- **Cause:** A row that a sync or a list sent again was added again everywhere.
- **Fix:** Such a row changes only its labels.
- **Test:** `TestAListThatRepeatsARowGivesItToNobodyNew`.
- **Cost:** Reloading a list no longer gives its old rows to a vantage point that began with an import. `destinations add` does.
