# The simulation took a dead server's old packet for a sign of life

**Found by.** Seed 5630 of the simulation's `members` at commit b626ec7b.

**How it showed.** A server seemed to call a shard lost too early, just after two others had crashed.

**Cause.** The advice was right, and the check was wrong. The two crashes had no part in it. One of the shard's three voters had been down for 11.6 s and was removed.
A second had restarted, and could not vouch for its disk without the first. So the shard had no leader, and could get none unaided.

The check excuses the advice only if no report of the removed server came in the last 9 s. One had come 8.7 s before. But it had been held up for 7.3 s, and was from a run that had ended long ago.
The server had heard from a later run since, and rightly ignored it.

**Fix.** The check counts no report from a run that is older than one which the same listener has heard. It goes by the simulation's own record of runs, and not by the product's. A late report of the last run still counts.

**Not done.** Having servers count such a packet would have passed too, but it says nothing of whether the sender is alive.

**Test.** `TestOnlyAReportOfALeaversLastRunPutsOffTheLoss` delivers both kinds. The seed's story is the same line for line, but for the breach.

**Cost.** None in the product.
