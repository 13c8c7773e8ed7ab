# After `accept-loss` from a copy over an hour old, lists were wrong in four ways

**Found by.** An independent model, testing the running cluster.

| How it showed | Cause | Fix |
|---|---|---|
| Five destinations that had been removed at a vantage point, and given back since the copy, were untracked | Only what the common list had gained was added | All of it is added, and the roll and the wants then remove |
| 17,000 that had been removed there were probed again | The roll had no room, and a want's removal spares a routed path, which may have been imported since | The roll counts what it has no room for. If the wants remove just as many, none was imported |
| With a copy from before the upgrade, everything removed since came back | That copy does not know the common list | It is surely older than the roll, so what a whole roll does not name is removed |
| Paths imported at a removed vantage point were lost, with the routes that the copy had | The roll left such vantage points out | It has them, with the date of the removal, so that a later removal still holds |

**Tests.** `internal/server/lead/oldcopy_test.go` has one for each.

**Cost.** Three fields in a roll, from cluster version 2. An old copy's first entries hold the whole common list, as an empty one's did.
Removals from before the upgrade that do not fit the roll now come back from an old copy too. The manual says to make those again.

**Attempts that failed.** None was built. Trusting the roll over every older copy could delete imports from the best disk in a salvage.

**Afterwards** another model found that the fourth fix kept what such a vantage point had before its removal. A later roll now overrules the copy there.
It also showed that removed destinations came back if they had been added with `--vp`, or imported.

A roll can only lack a copy's imports if the shard lost data between the two. So the roll now has the date of the shard's last loss, and overrules an older copy that has the same date.
Reading that change showed a race. An import waited only for the edits that the catalog still kept, so it could be acknowledged just before an old copy was brought in line, and be removed by that.
It now waits for the forgotten ones too. That window is a leader's first round: see `TestAnImportComesAfterAnOldCopyIsBroughtInLine`.

**Left** (`loss-revives-removed`): lists that do not fit the roll. [Parts of the common list now always do](loss-of-a-large-part-of-the-common-list.md).
