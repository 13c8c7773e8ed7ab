# After `accept-loss`, a shard lacked paths that were wanted

**Found by.** An independent model, testing the running cluster. The third row came of reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| A vantage point that stood removed in the copy, and was set again since, had 40 of 50 destinations | It got the common list before the edits were replayed. A removal then acted on it, the addition did not, and it was no longer empty enough to be welcomed | The common list is given after the replay, in one step with the roll. Before cluster version 2, the replay is left to welcome it |
| Paths that were removed at a vantage point, and imported after the copy, were gone | The wants' old removal overruled a roll that had the paths | The wants remove only where the roll is silent |
| So were those removed and imported between two rolls | The roll looked the same and kept its date, so the removal was replayed after it | A person's removal dates the roll afresh |
| A second loss from the same copy brought back ten removed destinations | After any loss, the roll overruled no earlier copy, lest that have imports which the loss took | The shard notes the copy that it went on from, and the roll overrules that one and older ones. In a newer one it spares only paths that no want began |

**Tests.** `TestAfterAnyEditsAndLossesAShardTracksWhatIsWanted` plays 3,000 stories of edits, imports, copies and two losses against a model of plain sets. 96 ended wrongly before.
It has no syncs or configured lists. `oldcopy_test.go` has the third row, the newer copy and the first cluster version.

**Cost.** From cluster version 2, one field in a shard's checkpoint and in its roll, and two in the entry that restores lists. Each shard logs its roll, of up to some 100 kB, after a person's removal.

**Left,** until [the catalog kept its removals](../kept-removals.md): one story of the 3,000, which the test allows. If the second copy is newer than the first, an import that only it has may have been removed or lost.
It is kept. To tell the two apart, the catalog would have to keep every removal for ever.
Also, a copy that lacks no edit is taken as it is. Paths that were imported since are then part of the loss.
