# `--for` did not extend a running window

**Found by.** An independent model testing alerts and access.

**How it showed.** The command said "Saved.", and work 12 s into the new 40 s paged.

**Cause.** The length was added to the old start.

**Fix.** Without a start, the length counts from now. The window keeps its start.

**Test.** `TestALengthGivenToARunningWindowCountsFromNow`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
