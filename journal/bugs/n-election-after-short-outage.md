# An election just after a short outage kept moved paths out of their event

**Found by** the planner's own tests, when another fix changed the order of probes. With 40 seeds, 6 had failed before that.

**How it showed.** A path went dark, probing stopped for 15 s, and a second later the shard had a new leader. The path stayed `inferred_unchanged` in the event that followed.

**Cause.** The leader that saw probing start again was to trace the path once more. Its successor saw no gap, and did so only for changes over 19 s old.

**Fix.** A new leader traces again every undecided change that is over 4 s old.

**Test.** `TestAChangeBeforeAShortOutageAndAnElectionIsInItsEvent`.

**Cost.** A few more traces after an election.

**What remains.** A change that had already been ruled `not_spreading` when that leader was lost is not traced again.
