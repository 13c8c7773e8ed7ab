# A prober that kept crashing shut out its standby

**Found by.** An independent model, testing the running cluster.

**How it showed.** The first prober died within a second of each start, and was started again after 5 s. Neither it nor the healthy standby sent a probe in 70 s.

**Cause.** A process that takes over its predecessor's directory gets the lease at once. Each such grant began the standby's wait anew.

**Fix.** If a holder was heard for under 5 s after its grant, its next process gets no lease while a standby is calling.

**Tests.** `TestAHolderThatKeepsCrashingGivesWayToAStandby`, `TestAHolderThatRestartsOnceOrHasNoStandbyDoesNotWait`.

**Cost.** Where there is a standby, two restarts within 5 s hand it the vantage point, and nothing is probed for some 9 s. A holder that lives longer each time keeps its place, and probes while it is up.
