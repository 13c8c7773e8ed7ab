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

**Afterwards** a profile showed that the request and the plan, 0.9 GiB, were still held while the catalog and the shards grew. The plan now becomes encoded writes, and both are freed before the first.
The same two syncs, one run each. The machine's load was about 70, so the times say little:

| MiB | Largest live heap, sampled every 4 s | Peak of the process after the first | After the second |
|---|---|---|---|
| Before | 3,505 | 3,276 | 5,706 |
| After | 2,659 | 2,853 | 4,652 |

2 GiB of that are the destinations themselves, and nothing had limited their number across calls. `UpdateDestinations`, which lists and syncs use too, now refuses to go past 5 million (`TestDestinationsPastTheLimitAreRefused`).
Calls that run at once can each pass that check. The limit is a count and not bytes, so long labels take more.

**Weighed.** A lower limit on the cap would refuse a few vantage points the whole table, which fits in 16 GiB.
