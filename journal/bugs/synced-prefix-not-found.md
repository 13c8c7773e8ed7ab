# A synced prefix could not be named

- **Found by** an independent model, testing the running cluster.
- **How it showed:** `route` denied a prefix that `destinations` listed, and removing it did nothing.
- **Cause:** Only targets that the catalog had chosen were found by prefix.
- **Fix:** The index has every address of a prefix. The oldest is its target, so a trial is not.
- **Test:** `TestADestinationStaysWhileAnyoneWantsIt`, `TestRandomEditsOfPeopleListsAndSyncsMatchAModel`.
