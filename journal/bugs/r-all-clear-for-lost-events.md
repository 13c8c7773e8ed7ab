# "No events. Watched for all of" a time whose events were gone

**Found by** an independent model, testing the running cluster.

**How it showed.** Another shard's retention had pruned the events, or a salvage had lost the catalog.

**Cause.** Each shard keeps its own record of watching, and the catalog the events.

**Fix.** Answers about events take the time before the catalog's oldest as before the history. A salvage without the catalog sets that time.

**Test.** `TestATimeWhoseEventsAreGoneIsNotCalledWatched`.

**Cost.** None.
