# Reports by label stayed in memory

**Found by.** An independent model, testing the running cluster.

**How it showed.** With 400,000 labels, 41 MiB stayed for each round and filter: 1,231 MiB after 30 reports.

**Cause.** The cache was bounded by its number of entries.

**Fix.** It is bounded at 256 MiB, and so is what one report draws on.

**Test.** `TestHarmsAreRememberedByTheirBytes`.

**Cost.** A report of over some 2 million labels, summed over its rounds, is refused with advice.

**Attempts that failed.** None.
