# After the upgrade, an addition by hand took the list's labels

- **Found by** an independent model, testing the running cluster.
- **How it showed:** A weight given to a bare address of 0.3.0's list removed its `customer`.
- **Cause:** The want was only presumed to be the list's, though the list's record named it.
- **Fix:** Such a want no longer gives way to a person's.
- **Test:** `TestAfterAnUpgradeAnAdditionByHandLeavesTheListsLabels`.
