# Some state was never freed

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A server held 11 GiB after 48 minutes at full size.

**Cause.** Nothing dropped addresses, the planner's `merged` and `varied`, a shard's `varying`, or the labels of removed destinations.

**Fix.** The new planner has neither map. A shard's sweep drops expired hops, and labels go with the events that needed them. Addresses are still never freed:
history refers to hops by number, and clients are promised that a destination's number never changes.

**Test.** `TestAHopThatNoLongerVariesIsForgotten`, `TestARemovedDestinationKeepsItsLabelsAsLongAsItsEventsAreKept`.

**Cost.** Nothing.

## Why addresses stay

No code was written for this. A design was worked out, and rejected as more dangerous than the leak.

**Size.** The table takes 29 to 34 bytes an address, measured with one to four million, and a leader's planner 32 more for a hop. It grows with the addresses that answer, and not with
time or traffic. So it levels off where routers keep their addresses. It has no bound where they do not: if 1% of 250,000 last hops were renumbered daily, a server with 16 shards would gain 0.5 GB a year,
and more for the shards that it leads. A restore keeps the numbers. Only `export` and `import` into a new cluster drop them.

**Destinations cannot be freed.** The API promises that a destination's number never changes, and a follower's cursor holds after any outage. They grow only by what operators add or import.

**Hops could be, but not safely.** A number can be reused once nothing names it. Trees, overlays, doubts, courses, proofs, undecided changes, frozen pages and history rows all name hops,
most of them as packed bytes, and applying an entry may read no row. So each hop would need the day of its last use, written on the hottest path and in every checkpoint,
and each day's expiry would have to walk all that is in memory, alike at every replica and at every replay. One holder that is missed turns into another router in stored history,
a month later, with no error and at all replicas.

**They now count against a limit.** A shard that has seen 4 million addresses of routers refuses imports, and `status` warns from 3 million (`TestImportsCannotFillAShardWithAddresses`).
That stops the one quick way to fill a server. A prober's results are never refused, so the slow growth remains.
