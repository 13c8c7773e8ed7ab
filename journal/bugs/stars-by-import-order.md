# The order of imports decided whether a trace that ends in stars was a route

**Found by.** An independent model that checked a record of calls. 0.3.0 did not have it, since it never set such traces aside.

**How it showed.** Two probed paths got the same two traces, one that ends in stars and a whole one of a second later. Oldest first, the short one was `mixed`. Newest first, `route --at` gave it.

**Cause.** A trace is compared with the path's latest route, and only if it is newer than that.

**Fix.** From cluster version 2, a batch with such a trace is stored in order of time (`TestStarsAreSetAsideWhereverTheyStandInABatch`). It costs a sort of that batch.

**Across batches,** three ways were weighed at first, and none was built.
- Comparing older traces with the latest route too. A trace that was imported before probing began would then turn `mixed` when it is imported again.
- Reading the route of its time as it is stored. A trace that comes later still can lie between the two.
- Deciding as the history is read. That is the right place, but reads of one time leave out the earlier days that say whether the path had been probed.

From cluster version 3 the work is split. Storing knows whether probes go by the path, and notes that in a late trace's row. Reading knows the route before it, and compares the two.
A trace that has once been a route stays one, so importing it again after probing has begun changes nothing (`TestRepeatingAnImportFromBeforeProbingChangesNoPastRoute`).
`TestAProbedPathsHistoryIsTheSameInAnyOrderOfBatches` tries 60 orders.

**Left.** A trace that was the newest when it came is judged then, since the route in memory depends on it. One that comes later and lies just before it does not reopen that.
