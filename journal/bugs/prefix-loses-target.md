# A prefix at some vantage points lost its target

- **Found by** an earlier check; it was a known issue.
- **How it showed:** A later /32 took the target.
- **Cause:** The catalog did not know where the prefix was tracked.
- **Fix:** The catalog now records who wants each destination: see [the design](../who-wants-a-destination.md).
- **Test:** `TestADestinationStaysWhileAnyoneWantsIt`, `TestRandomEditsOfPeopleListsAndSyncsMatchAModel`.
- **Cost:** One that was added with `--vp` before the upgrade still cannot move, and says so.
