# A new watch started with closed events

**Found by.** An independent model testing release 0.1.0.

**How it showed.** Events that had closed in the last 10 minutes came with the first update.

**Cause.** The watch sent every event whose ledger had changed since the cursor, and closed ledgers linger. Totals in the catalog had hidden this, but not while they were old and the shards were asked.

**Fix.** The shards' news of a closed event goes only to a watch that is under way, and only until the event has its final total.

**Test.** `TestANewWatchStartsWithOpenEventsAlone`.

**Cost.** Nothing.

**Attempts that failed.** None.
