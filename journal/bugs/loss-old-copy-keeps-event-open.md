# An old copy never closed an event that had ended over an hour before

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** A minute after `accept-loss`, 30 paths were not current, and their return had opened a false event.
- **Cause:** A planner heard only of the events in the catalog's memory.
- **Fix:** A new leader also reads from rows the events that are open in its shard. Those that are deleted are settled, as they were only after a restore.
- **Test:** `TestAnOldCopyClosesTheRoundsThatTheCatalogHasFiledOrDeleted`.
