# `window_ended` came after more than a minute

**Found by** a tester's script, which waited for the minute that the manual gives.

**How it showed.** After a planned outage of 40,000 paths, the notice came 67 s after the window's end.

**Cause.** The first count waited a whole minute for traces, and the next count could be 10 s later. In those seconds the way back from long work was no longer excused either.

**Fix.** The wait ends after 50 s, and the last count is timed for that moment.

**Test.** `TestAWindowsEndIsToldWithinAMinuteThoughItsTracesAreStillAwaited`.

**Cost.** Traces have 10 s less, so `PathsNotBack` fires a little more often.
