# A shard was called lost while a server had all of it

**Found by.** Seed 2119 of the simulation's `newcomers` at commit 89aeef8, and an independent model that read the simulation's check.

**How it showed.** `status` advised `accept-loss`, and the shard then recovered unaided. An operator who took the advice at that moment could have given up saved data.

| Cause | Fix |
|---|---|
| One voter had reported that it lacked entries, had been refilled by a second, and was cut off. The second then lost its disk. Their reports were never true together | A report counts only if it was made with knowledge of every restart since |
| A removed voter was taken for gone when one server had not heard from it for 10 s, though the others had | A report names the servers that its sender still hears |
| A voter that the leader's messages did not reach took the shard for leaderless | Another server's word that it leads counts too |

The simulation had excused any advice with the words "removed and silent". It now excuses that only if no voter that stays has had a report from the removed one.
With no excuse at all, 9 of 800 seeds had given the advice.

**A first attempt** had reports name only the removed servers. 4 of 3,000 seeds still failed: just after a removal, the latest reports are from before it.

**Tests.** `TestAReportFromBeforeADiskWasReplacedProvesNoLoss`, `TestALeaverThatOneServerCannotHearIsNotGone`.

**Cost.** After any restart, a lost shard reads as merely leaderless for up to half a second. A removed server that still runs must be stopped before a loss that waits for it can be accepted.
Reports have one more optional field. It [cannot wait for cluster version 2](../guarding-upgrades.md#what-servers-tell-each-other-before-version-2).
