# Out-of-date imports reopen a repaired event

**Found by.** A tester, a model, on real servers at full size, in 6 runs of 6. Another model traced it in `eval`.

**How it shows.** A repaired event opens a second round 40 to 50 s after it closed, with 1,000 to 2,500 `changed` paths, and that round stays open.

**Cause.** A path is imported through a hop that it does not cross. Its first trace during the event is taken for a move, and the import is kept as its home. Once `term.Converging` has passed, `Triage.leftOver` reports it as left behind. `position.Former` forgets that its route was an import, and `Pool.found` opens a later round without asking whether the site is sound. That real servers fail in this way is inferred from the timing.

**Tried.** A change to both, on release 0.5.0, took false rounds from 11 to 2 in 40 simulated runs. But in one run at full size it reached 3 events of 5 in place of 4, and one closed late. That was not traced, and the change is not in the product.

**Test.** `TestOutOfDateImportsDoNotReopenARepairedEvent` is expected to fail.
