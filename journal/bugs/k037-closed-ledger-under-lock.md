# Each page of a closed event decoded its whole ledger

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** On an old cluster a vantage point went 21 s without acknowledgements.

**Cause.** The ledger was one row, decoded under the shard's lock.

**Fix.** A closed round is frozen into pages of 256 destinations. See [Facts](../facts.md).

**Test.** `TestALargeRoundReadsTheSameWhileItIsFrozen`.

**Cost.** Format 2.

**Attempts that failed.** None is on record.
