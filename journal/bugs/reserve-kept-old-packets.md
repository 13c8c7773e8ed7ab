# A prober without a planner sent a path's former packets

**Found by** two testers, both models. After an edit of the watchlist, a restart or failover sent listed paths hundreds of probes of the old kind, and sound routes became doubted.

**Cause.** The prober's reserve keeps orders, with their shapes, until `SyncReply.List` changes. That followed only the edits of destinations.

**Fix.** `List` also holds a stamp of who has which shape, whether by a row or by a label. It is a sum of checksums, so a new label costs one checksum, and every server has the same. A counter in the leader would have emptied the reserve at each election, just when another may follow. Probers need no change.

**Cost.** After such an edit the whole reserve is refilled, which takes about a minute.

**Tests.** `TestAProberIsToldToEmptyItsReserveWhenPacketsChange` and `TestTheStampChangesJustWhenALabelChangesAShape`.

**Left.** By reading, the prober's tests of its own sight use the shape of a path's latest order, until it has another.
