# After a restore, an outage of 21 s was 360 minutes dark

**Found by** an independent model, testing the running cluster.

**How it showed.** A backup with an open event was restored six hours later.

**Cause.** A round counted until it closed, watched or not.

**Fix.** A long gap that all the paths share counts as unknown. It now gives 0.3 minutes. A cap at 30 minutes was tried first, and gave 30.

**Test.** `TestTimeThatNobodyWatchedIsNotCountedAsDark`.

**Cost.** None. A gap of only some of a report's paths is still counted.
