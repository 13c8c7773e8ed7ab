# A leader went blind after 49.7 days

**Found by.** An independent model stressing the servers.

**How it showed.** No event came after all 200 paths had moved, and the old routes stayed current.

**Cause.** The first planner's throttle kept milliseconds in a `uint32`. It has been replaced, but the new pacer had the same kind of fault: it kept seconds in a
`float32`. After about a year that cannot count a window of 2 s, and a rationing router got a third of the probes that it could answer.

**Fix.** The pacer keeps a `float64`. The planner's other narrow time, quarter seconds in a `uint32`, lasts 34 years.

**Test.** `TestAnOldPacerFindsTheRationThatANewOneDoes`, `TestALeaderOfAnyAgeFindsAnEventAndItsEnd`. The finder's script no longer sets up, since one server cannot now
move the cluster's clock.

**Cost.** Nothing.

**Attempts that failed.** The first test passed without the fix, since a pacer's epoch begins at its first booking.
