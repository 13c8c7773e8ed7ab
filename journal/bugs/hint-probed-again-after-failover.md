# Every new leader carried out the last 30 s of hints again

**Found by.** An independent model, testing the running cluster.

**How it showed.** 20 hints drew 180 probes, and 342 to 360 more after one kill and return of the leader.

**Cause.** Which hints had been carried out was only in the leader's memory.

**Fix.** A hint's draws now depend on its time alone, so every leader picks the same paths. A new one skips those that the shard shows to have been probed since the hint.

**Test.** `TestAHintIsCarriedOutOnceWheneverTheLeaderChanges`.

**Cost.** No change to the log. A check that drew no reply may be sent again, and one is skipped if the watch has meanwhile had a reply at another hop of that path.

**Attempts that failed.** None was built. Logging the number of the last hint would lose the hints whose probes were still waiting.
