# A prober that was killed during a hung call lost over 5 s of results

**Found by.** An independent model, testing the running cluster.

**How it showed.** 1,387 of 1,415 paths lacked their result, where the manual allows a second's worth. None had been acknowledged.

**Cause.** The spool was written only before each call, and a call may hang for 6 s.

**Fix.** It is also written every half second during a call.

**Test.** `TestResultsAreSpooledWhileACallHangs`.

**Cost.** None while calls are answered.

**Attempts that failed.** None.
