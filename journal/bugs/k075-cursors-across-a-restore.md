# K75: cursors and page tokens from before a restore were accepted

**Found by** an independent model testing the operator's tools.

**How it showed.** A follower resumed after a restore, and got 100 of an event's paths under wrong addresses. A listing gave ten paths twice and left out ten.

**Cause.** Tokens hold counters, which the restored cluster uses again for other things. So does a cluster that is founded anew at the same address.

**Fix.** One interceptor (`internal/server/marks.go`) adds the cluster's id to every `cursor` and `next_page_token`, and refuses another's as `invalid_argument`.
It first confirms that it has a quorum, so that a server left over from the old cluster sends the client on instead. Tokens of 0.1.0, which have no id,
hold unless the cluster began from a backup.

**Test.** `TestCursorsAndPageTokensEndAtARestore`.

**Cost.** Tokens are 14 characters longer. A cluster that was restored under 0.1.0 refuses its old cursors once, at the upgrade.

## Event ids

Event ids are such a counter too. The restored cluster gave out again those that the lost one had used after the backup, so a ticket's link, or an alert's `event` label, named another event.

**Fix.** The first pool of a restored cluster logs the cluster's id. The catalog then moves its last event id on to the cluster's time in hundredths of a second, once for each restore.
No cluster keeps up 100 events a second, so that is beyond every id of the lost cluster, and of earlier restores of the same backup. Ids keep their order, and stay far below 2^53.

**Tests.** `TestARestoredClusterUsesNoEventIDThatALostOneMayHave`, `TestEventIDsLeapOnceAtEachRestore`.

**Cost.** After a restore, new ids have 12 digits, and take 4 or 5 bytes more in each history row that names an event. The catalog's entries and checkpoint gained a field.
A cluster that was restored earlier leaps once, at the upgrade.

**Attempts that failed.** Milliseconds gave ids of 41 bits, and a shard packs an id and a round into one word with 40 for the id. A simulated flap with such ids left 544 paths unaccounted for.
With ids of today's size it scores exactly as it does from 1.

**Considered.** A fixed leap gives two restores of one backup the same ids. A random one breaks their order, or the bound.
