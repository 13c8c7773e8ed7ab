# K59: `retain_days: 999999` deleted every closed event

- **Found by** an independent model testing the operator's tools.
- **Showed as** an event that was gone within a minute of closing.
- **Cause:** the days were turned into a `time.Duration`, which overflows at 106,752 and put the limit in the future.
- **Fix:** days are counted off a list and never multiplied, as part of [K60](k060-events-pruned-early.md). Any number is safe.
- **Test:** `TestEventsArePrunedByDaysWithData`.
- **Cost:** nothing.
- **Failed attempts:** none.
