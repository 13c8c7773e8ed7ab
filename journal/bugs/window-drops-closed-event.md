# A window lost its event, and gave the all-clear

**Found by.** A tester, a model.

**How it showed.** Work cut 100 paths off, and four stayed dark. A minute after the event closed, the window no longer listed it, and ended "after 0 events: every path is back". Two testers found it.

**Cause.** Only recent events are placed for windows. An alert brought the older one into the look with no place, and `State.tag` took no place for another place.

**Fix.** An event that was not placed stays as it is.

**Test.** `TestNoStoryEndsInAnAllClearWithoutProof`.
