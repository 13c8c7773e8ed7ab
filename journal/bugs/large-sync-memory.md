# A large sync held more than uploads may

**Found by.** An independent model, testing the running cluster.

**Cause.** The plan spelt out every destination as a request with its own map of labels, and kept a second copy of the last record. It also held all replaced labels to the end.

**Fix.** It notes which rows to send, spells out 20,000 at a time, and lets go of their old labels.

**Test.** `TestTheLargestSyncKeepsToTheMemoryForUploads`. One server of 16 shards synced 1.2 million weighted prefixes, which nearly fill a request, and then changed every weight. One run each, before old labels were let go:

| MiB | Held by the second call, partway | Peak of the process after the first | After the second |
|---|---|---|---|
| Before | 1,501 | 4,944 | 6,902 |
| After | 830 | 3,455 | 6,098 |

**The rest is not the upload's.** 1.9 GiB stay, in the catalog and in each shard's table and atlas. A checkpoint of the catalog took 0.5 more, and garbage the remainder. [Sizing](../../docs/sizing.md) now says so.

**Weighed.** A lower limit on the cap would refuse a few vantage points the whole table, which fits in 16 GiB.
