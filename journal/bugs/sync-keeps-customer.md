# A sync never took `customer` off

- **Found by** an independent model, testing the running cluster.
- **How it showed:** A prefix that had left a customer kept its label.
- **Cause:** A sync could not tell its labels from a person's, and kept them all.
- **Fix:** The catalog now records who wants each destination: see [the design](../who-wants-a-destination.md).
- **Test:** `TestASyncTakesOffOnlyItsOwnLabels`.
