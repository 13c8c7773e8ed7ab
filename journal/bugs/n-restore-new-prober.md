# After a restore, a vantage point that the backup lacked tracked nothing

- **Found by** an independent model testing the fixes to destinations.
- **Showed as** a prober that was online with 0 of 20 paths, for good. It had joined after the backup, and had results in its spool.
- **Cause:** only a grant made a newcomer. A restored cluster withholds grants at first but takes results, and those brought the vantage point in
  with no list. The same held for every vantage point of a shard that `salvage` left empty.
- **Fix:** results make a newcomer too. Its list is applied before them, so they are stored, where they had been acknowledged and dropped as untracked.
- **Test:** `TestAProberThatTheBackupLacksGetsTheCommonListAndKeepsItsSpool`.
- **Cost:** a new field in a shard's entry.
- **Failed attempts:** none.
