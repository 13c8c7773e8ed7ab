# A shard's loss gave a window the all-clear

**Found by.** A tester, a model.

**How it showed.** Work cut 20 paths off, their shard was lost, and the window ended with "every path is back". The same came once when the event had passed retention.

**Cause.** The count was of the event's paths that were left, which were none.

**Fix.** After a loss, every path of that shard is not known to be back. After retention, as many as the event moved are not. The notice says why. See [the rule](../proof-of-return.md).

**Test.** `TestNoStoryEndsInAnAllClearWithoutProof`.
