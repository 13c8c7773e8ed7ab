# Removing a prefix took a host

- **Found by** an independent model, reading the code and the journal.
- **How it showed:** A host at the first address of a prefix went with that prefix.
- **Cause:** Both had one record.
- **Fix:** The catalog now records who wants each destination: see [the design](../who-wants-a-destination.md).
- **Test:** `TestADestinationStaysWhileAnyoneWantsIt`, `TestRandomEditsOfPeopleListsAndSyncsMatchAModel`.
