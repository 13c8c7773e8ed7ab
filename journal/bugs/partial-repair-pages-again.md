# Paths that a repair left dark paged again as moved

**Found by** an independent model, testing the running cluster.

**How it showed.** 600 of 660 dark paths came back, and the other 60 raised a second alert under a `min_paths` rule.

**Cause.** `toldAlready` looked only at rules on unreachable paths.

**Fix.** Every rule leaves out the paths for which an earlier alert is held.

**Test.** `TestPathsThatARepairLeftCutOffDoNotPageAsMoved`.

**Cost.** Two more samples for such an event and rule every 10 s. Not measured.
