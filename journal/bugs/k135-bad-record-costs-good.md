# One bad record of our own JSON lines cost the good ones

**Found by.** An independent model testing the clients.

**How it showed.** A round-trip time of -1 lost the 200 records before it and the next file.

**Cause.** The upload checked records by rules of its own, and the server refuses a whole call. Other faults of a line ended its file.

**Fix.** The upload uses the server's check, and a line with an impossible value is skipped as `malformed`, as in other formats. Calls are bounded by bytes too.

**Test.** `TestABadRecordOfOurOwnCostsOnlyItself`, `TestLargeRecordsGoInSmallerCalls`.

**Cost.** Such a line is counted and no longer named, and the exit status is 0.

**Attempts that failed.** None is on record.
