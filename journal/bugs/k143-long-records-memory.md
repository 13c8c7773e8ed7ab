# A small file of long records ran the reader out of memory

**Found by.** An independent model stressing the programs.

**How it showed.** 20 records of 15 MB, 286 kB when compressed, took over 4 GiB.

**Cause.** Up to 32 batches were decoded at once whatever their size, and a record can decode to 85 times its text.

**Fix.** The batches in hand hold 16 MiB of text at most.

**Test.** `TestLargeRecordsAreNotDecodedSideBySide`.

**Cost.** Very long records are decoded one at a time.

**Attempts that failed.** None is on record.
