# K89: `changes` and `export history` left paths out

- **Found by** an independent model testing the clients.
- **Showed as** no rows for destinations that were added again, and none for a mixed trace newer than the route. In a bulk export, such a trace became the route.
- **Cause:** only untracked paths, and those whose route was new enough, were read. The bulk format has no mark for a mixed trace.
- **Fix:** `State.TracedSince` names every path that may have a row. A bulk export of a history with a mixed row is refused. See [the design](../a-paths-past.md).
- **Tests:** `TestRemovalsChangeNoListOfThePast`, `TestChangesHaveAMixedTraceThatIsNewerThanTheRoute`, `TestABulkHistoryRefusesAMixedTrace`.
- **Cost:** changes since a time before the upgrade from format 1 are looked for in every path.
- **Failed attempts:** none.
