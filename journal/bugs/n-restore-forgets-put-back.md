# After a restore, an exclusion that had been put back was not loaded

**Found by** an independent model testing the operator's tools.

**How it showed.** A network left the file, a backup was taken, and the old file was moved back. The restored cluster took that file for a replaced copy, and probed the network.

**Cause.** The catalog knows which versions were replaced. A backup's catalog cannot know which of them came back afterwards, and a file that is moved back keeps its old date.

**Fix.** The record of the exclusions names the cluster that saw those versions replaced. A restored cluster forgets them, so every copy adds its networks.

**Test.** `TestABackupCannotTellThatAVersionWasNotPutBack`.

**Cost.** After a restore, a copy that really is old excludes again what had been lifted, and the other servers warn. The other lists still go by dates, and warn of such a file.

**Attempts that failed.** None.
