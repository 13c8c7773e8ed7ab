# A list left an address tracked for good

- **Found by** an independent model, testing the running cluster.
- **How it showed:** After a row changed from an address to its prefix, a move left a /32 with the wrong customer.
- **Cause:** The address was marked as shared, but not with whom.
- **Fix:** The catalog now records who wants each destination: see [the design](../who-wants-a-destination.md).
- **Test:** `TestAListLeavesNothingOfItsOwnAndTakesNothingOfOthers`.
