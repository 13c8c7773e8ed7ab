# Labelling a synced prefix moved it

- **Found by** an independent model, testing the running cluster.
- **How it showed:** The prefix was listed twice, and ended at a silent `.2`.
- **Cause:** The sync's target counted as taken.
- **Fix:** A prefix joins the target that a sync has for it.
- **Test:** `TestADestinationStaysWhileAnyoneWantsIt`, `TestRandomEditsOfPeopleListsAndSyncsMatchAModel`.
