# One slow upload held back every long list of exclusions

**Found by.** An independent model testing the fix that admits requests by their bytes.

**How it showed.** While one chunked `UpdateExclusions` trickled in, another of 500 prefixes waited 21 s.

**Cause.** A body of no stated length takes room for the largest request, and there was room for one.

**Fix.** Pauses and exclusions have room for two.

**Test.** `TestRequestsAreAdmittedByTheirBytes`.

**Cost.** Twice the memory for such requests at worst. Two slow ones at once still hold back a third.

**Attempts that failed.** None is on record.
