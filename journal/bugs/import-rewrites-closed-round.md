# An import rewrote the routes of a closed round

**Found by** two testers, both models, on real servers, in 5 runs of 5. For rounds of release 0.1.0 it was the known issue `import-revises-first-release`.

**How it showed.** After an import of traces from just before a hidden link failed, all 20 paths of the closed event had other routes, which did not even cross the tunnel.
One tester also saw a closed round's `timed` go from 365 to 305 between reads.

**Cause.** Those rounds freeze no routes, and read them from the history. Every round reads its round trips there, and a path's later repeats replaced the row that had them.
That is the likely cause of the falling `timed`: the stories show it, but the tester's run was not repeated.

**Fix.** A closed round [reads the history as it was](../history-as-it-was.md).

**Tests.** `TestAClosedRoundNeverChanges` and `TestALateImportChangesNoClosedRoundOfTheFirstFormat`.
