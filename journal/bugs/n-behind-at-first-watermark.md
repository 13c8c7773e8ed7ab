# After the upgrade every event seemed incomplete for a moment

**Found by.** A test of the upgrade, in one run of seven.

**How it showed.** An open event's `missing` was 0, then 1, then 0 again within 35 ms.

**Cause.** By reading: a shard of format 1 has no watermark, and its first leader logged one of zero before its planner had read the events.

**Fix.** The first watermark waits for the planner, unless the leader has lost the catalog.

**Test.** `TestTheFirstWatermarkWaitsForThePlanner`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
