# Imports from a detour made an event of the repair, and hid the next failure

**Found by** an independent model, testing the running cluster. It was the known issue `imported-on-detour`.

**How it showed.** New paths were imported while a link was down. The repair opened an event. Where that was dropped before it was shown, the link's next failure made no event at all.

**Cause.** No change from an imported route was ever taken for a return. And for three minutes the pool took the reverse of a dropped event for its undo, though that event had been the repair.

**Fix.** A path whose first route was measured during an event returns from it, if it leaves the detour for one of the sites. An event that was never shown explains returns for 12 s only.

**Tests.** `TestPathsThatWereFirstImportedOnADetourMakeNoEventOfTheRepair` (8 seeds of 20 failed, and now none), `TestAFailureAfterImportsOnItsDetourIsReported` and `TestTheReverseOfAnEventThatWasNeverShownGetsARollCall`.

**Older imports.** One that is older than the event may be the path's usual route, whose own link fails as the other is mended. Probes find the same in both cases, but that takes two changes within seconds.
So a destination that was first imported during the round also returns, if it leaves the detour for a site before the detour has answered again. `TestImportsFromAnEarlierFailureMakeNoEventOfTheRepair` shows it.

**After a failover, and at a new vantage point.** The leader knew those destinations by their numbers, which a new one could not, and which say nothing of another vantage point's paths to them.
From cluster version 2 the shard keeps when each path got its first route by an import, in at most 16 sets for each vantage point. That costs three operations on bitmaps for each entry of an import.
`TestImportsFromAnEarlierFailureMakeNoEventOfTheRepairAfterAnElection` shows it. Distrusting every unchecked import was not chosen: the true failure of a detour's own link would then have no witness.

**Left.** Imports of a detour that come before the link fails again, and get no probe in between, pass for paths whose home it is.
A path that has not been traced home by the next failure is not in that round: 9 of 250 were not, after a minute.
