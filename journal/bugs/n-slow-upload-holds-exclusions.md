# Slow uploads held back every long list of exclusions

**Found by.** An independent model testing the fix that admits requests by their bytes, and another testing the first attempt.

**How it showed.** While chunked `UpdateExclusions` calls trickled in, another of 500 prefixes waited 21 s. Sixteen slow ones would have kept out a pause.

**Cause.** A request took its room before its body came, and one of no stated length took room for the largest.

**Fix.** Pauses and exclusions are read whole first, and pay only for the bytes that have arrived. There may be as many at once as other calls.

**Test.** `TestSlowUploadsHoldBackNoOther`.

**Cost.** Up to 256 MiB for those that are arriving, and one more copy of each.

**Attempts that failed.** Room for two of the largest, which two slow ones filled.
