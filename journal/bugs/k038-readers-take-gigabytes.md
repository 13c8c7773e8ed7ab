# Readers within the limits took gigabytes

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** 128 undrained streams took 6 to 7 GB, and 100 callers got neither answer nor refusal.

**Cause.** The limits were by count.

**Fix.** An answer claims its size before it is made. See [Gray failures](../gray-failures.md).

**Test.** `TestReadersThatDoNotReadHoldOnlySoMuch`.

**Cost.** Large reads are refused sooner, and clients wait.

**Attempts that failed.** None is on record.
