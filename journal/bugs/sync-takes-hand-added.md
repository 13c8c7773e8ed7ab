# A sync took destinations that were added by hand

- **Found by** an independent model, testing the running cluster.
- **How it showed:** Hosts added with `--vp`, as a /32 or with host bits lost their labels at a sync, and went under a cap.
- **Cause:** A sync took any target of a prefix for its own.
- **Fix:** The catalog now records who wants each destination: see [the design](../who-wants-a-destination.md).
- **Test:** `TestADestinationStaysWhileAnyoneWantsIt`, `TestRandomEditsOfPeopleListsAndSyncsMatchAModel`, `TestASyncLeavesADestinationWhereAPersonWantsIt`.
