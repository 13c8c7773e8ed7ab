# After an election, paths that waited for a probe were inferred to have stayed

**Found by.** An independent model testing the core.

**How it showed.** A `no_answer` path became `inferred_unchanged`, and its route current, with no new probe.

**Cause.** A new leader kept an event's reports but not its doubts, and judged every path afresh with none of the samples. One that it found at no site got the state for what is left over.

**Fix.** Such a path goes on waiting, with its reason, until it is reported, or it or a like path on its leg is found in place. One that is at no site waits for its own trace.

**Test.** `TestAnElectionEndsNoPathsWaitForAProbe`.

**Cost.** One more trace of each `no_answer` path after an election.

**Attempts that failed.** None.
