# An undo that was seen slowly took back reports

**Found by** `TestShardsAreAddedDuringAnEvent` on a loaded machine, and by an independent model's record of a running cluster.

**How it showed.** A round that had reported all 400 paths closed with 115 of them `inferred_unchanged`, and 68 `undone`.

**Cause.** The first probes after a repair look like paths that never moved. They were believed once a second had passed with no other sign of an undo. But when results stall, no sign can come.

**Fix.** `wentOn` wants a later probe that found some path still away. A shard that seldom looks may go by 15 s of unbroken results with no path back.

**Test.** `TestAnUndoThatIsSeenSlowlyTakesBackNoReport` stalls the probers just after the repair.

**Cost.** A wrong inference, or a doubt, is lifted at the next look and not after a second. In a shard with few of the event's paths that can take 15 s.
