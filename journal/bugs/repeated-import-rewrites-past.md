# Importing a record again rewrote its path's past

- **Found by** an independent model, testing the running cluster.
- **How it showed:** A traceroute that ended in stars was kept as `mixed`. Repeated after a later trace, it became the route of its time.
- **Cause:** It was judged by the route in memory, which by then was a later one. Applying an entry may read no row, and of two copies the reader took the plain one.
- **Fix:** The row says why it was set aside, and then outweighs a later plain copy. Judging a late import by the later route was rejected: that route may be another.
- **Test:** `TestRepeatingAnImportThatFellShortChangesNoPastRoute`.
