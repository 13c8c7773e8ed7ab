# K88: lists of the past lost paths that were removed since

- **Found by** independent models testing the clients, the operator's tools and incidents.
- **Showed as** 20 paths listed through a hop at a past time, where asking one by one gave 50. The account of a past change shrank too.
- **Cause:** the paths to read were chosen by their routes in memory, and reading began at the day asked for.
- **Fix:** removed paths are read too, on all days. See [the design](../a-paths-past.md).
- **Tests:** `TestRemovalsChangeNoListOfThePast`, `TestAZonesAccountHasThePathsThatWereTrackedThen`, `TestWhatFormat1RemovedIsFoundInThePast`.
- **Cost:** a question about the past reads the history of each removed path.
- **Failed attempts:** none.
