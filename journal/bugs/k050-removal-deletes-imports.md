# K50: a removal deleted imported history

- **Found by** four independent models, testing the clients, the operator's tools, replication and incidents.
- **Showed as** 90 of 200 rows of history left after removing a vantage point and ten destinations.
- **Cause:** a first route without round-trip times was kept only in memory, and a removal wrote no row. A probed route that had outlasted its row went the same way.
- **Fix:** a removal writes the row. See [the design](../a-paths-past.md).
- **Tests:** `TestARemovalKeepsARouteThatWasOnlyInMemory`, `TestNoRemovalChangesAnAnswerAboutThePast`, `TestRemovingVantagePointsWritesOnlySoMuchInOneEntry`.
- **Cost:** a row for each imported route that is removed, while the shard waits. A new kind of row.
- **Failed attempts:** none.
