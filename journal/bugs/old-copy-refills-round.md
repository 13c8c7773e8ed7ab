# A shard that went on from an old copy gave new states to a closed round

**Found by.** An independent model testing the operator's tools.

**How it showed.** 20 paths that had been verified as `changed` were listed as `undone`.

**Cause.** The planner took the round for one that it had missed. Only rounds from before the first entry of an empty shard were spared.

**Fix.** It begins no account of a round that closed before the loss. It is told that time as it starts, since it may hear of the events before the loss is logged.

**Test.** `TestAnOldCopyBeginsNoAccountOfARoundThatClosedBeforeTheLoss`.

**What is left.** A copy from the middle of a round closes it with the states that it had then, and is marked as lost.
