# With a vantage point absent or removed, an undone event stayed open

**Found by.** An independent model testing release 0.1.0 as a network operator would use it.

**How it showed.** With half of an event's paths at a paused, dead or removed vantage point, the event stayed open after the repair, lost its verified paths, and left
detours current.

**Cause.** An undo needed word from over half of the most paths that the shards had ever reported, whether or not they could probe. The paths were lost as in
[K105](k105-returned-paths-unchanged.md).

**Fix.** The lost paths and the current detours went with the first planner. The new pool still needed word from shards that hold half of the paths, which the first
scripts just met. A shard whose paths of an event are all removed, or at offline vantage points, now says so, and is left out of that count.

**Test.** `TestAnEventKeepsItsPathsAndClosesWhenMostOfThemCannotBeProbed`.

**Cost.** A field in a shard's report to the pool. An undo can rest on the word of a minority of the paths, if no others can be asked.

**Attempts that failed.** None. A shard that has no leader still counts, so the undo waits for it if it has most of the paths.
