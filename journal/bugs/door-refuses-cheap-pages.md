# Busy servers refused nine pages in ten, and spared nothing

**Found by** a model, in a run of twelve servers at 800 million paths. The p99 of reads was 1 to 3 s before the event, and rose to 26 s in it, with a tenth of the cores idle.

**Cause.** The door narrows its lanes while work waits for a core, whoever's work that is. A lane of one passes only as many reads as can be woken in turn, and a page was let past it once in two seconds at 128 shards. Refused reads were sent again, seven times each.

**Fix.** Reads whose cost is known have [an allowance by that cost](../cost-of-reads.md#what-was-changed), and within it take no place in a lane.

**Test.** `TestTheReadsOfALargeClusterAreNotHeldBackByOtherWork` in `internal/server/admit`. The run itself has not been repeated here.
