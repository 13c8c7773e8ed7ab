# Events lacked paths after a salvage, with no `shards_lost`

**Found by.** An independent model testing the operator's tools. The second cause showed in the test for its lead that a second loss erases the first mark.

**How it showed.** After a salvage from an old copy of one shard, a closed event went from 40 reported paths to 20, and did not say so.

**Causes.** A salvage was taken for a loss only if a whole vantage point was absent. And a round that spanned a loss was known by its beginning, which is not in its rows, and by the latest loss alone: so the mark went when the round left memory, or at the next loss.

**Fix.** `salvage` notes in the catalog each shard whose copy is behind the servers' record of what was committed. Its leader takes that as an accepted loss. A shard lists the closed rounds that spanned a loss. `GetEvent` asks the shards about an event that was counted before one, and so needs them all.

**Options judged by reading.** The backup's header has the accepted losses, but is written before any copy is read. Marking every shard of every salvage would take the audits of events that lack nothing.

**Test.** `TestASalvageMarksTheShardsThatAreBehind`, `TestAnEventThatWasCountedBeforeALossSaysThatItLacksPaths` and `TestTheMarkOfALossOutlastsItsRoundsFilingAndASecondLoss`.

**An attempt that failed.** Marking a shard whose last entry was 1.5 s older than the others'. That took the audits from a whole directory of 0.3.0.

**What is left.** A list of events still gives a long-closed one its final counts, with no mark. They are true, but its paths may be gone.
