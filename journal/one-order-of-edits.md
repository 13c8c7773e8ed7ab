# One order for destinations and vantage points

A change of destinations was a swap of the whole common list in the catalog, then an entry in each shard, then another in the catalog
for the labels. Nothing ordered those among callers, and a call that failed half way stayed half done.

Now it is one catalog entry, an `edit.Edit`, which the catalog numbers. Shards pull: each leader puts the edits that its shard lacks into
its ordinary rounds. The caller only waits.

- **Rounds carry them,** and not a goroutine beside the rounds. A round also gives a new prober the common list. With two writers,
  an edit could commit between that reading of the list and the entry that carried it, which is K64 again.
- **The catalog says who is removed.** In a shard a lease or an import has always brought a vantage point back, and old logs must keep that
  meaning. So each edit names those that stood removed, which also holds for those that release 0.1.0 had revived.
- **Imports still go straight to a shard.** One waits for the edits that the catalog had when it came, and an edit waits for the imports
  that were in line when the leader first saw it. It first commits an empty entry to the catalog, so an edit that was given up on its way there comes before it too.
- **Numbers are no less than the time,** since a salvaged catalog may be older than its shards, which would skip numbers that were used again.

Comparing each vantage point's list with the common one was not tried: it would undo edits made with `--vp`.
