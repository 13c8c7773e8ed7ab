# A list or a sync took imported paths, and those added with `--vp` before the upgrade

- **Found by** two independent models, testing the running cluster.
- **How it showed:** A list gained and dropped their addresses, and the paths were gone.
- **Cause:** The catalog had no want for them, so the removal was for every vantage point.
- **Fix:** A shard notes the paths outside the common list that no want began. Only a person's removal takes those. See [the design](../who-wants-a-destination.md#paths-that-the-catalog-never-heard-of).
- **Test:** `TestAListLeavesThePathsThatWereThereBeforeIt`, `TestASyncLeavesAPathThatWasImportedBeforeIt`.
- **Cost:** A bitmap for each vantage point in every checkpoint, of at most 32 kB for 250,000 destinations. Each import copies one. A shard without vantage points numbers the common list too.
