# `backup` failed when a server other than its own died

**Found by** an independent model testing the operator's tools.

**How it showed.** With `--replicas`, killing a shard's holder part way gave `canceled`, which is final. Given one server, the command did not try again after any error.

**Cause.** Connect takes a reset connection in an error without a code for the caller's own. The client asked each server only once.

**Fix.** A backup that fails is `unavailable`, and so is any call that a peer's broken connection ends. If no other server is ready, the client asks the same one again, twice at most.

**Test.** `TestAPeersBrokenConnectionIsNotTakenForTheCallers`, `TestABackupStartsAgainAtItsOnlyServerButNotForEver`. On five real servers 3 backups of 8 failed before, and none of 16 after.

**Cost.** A backup whose cluster loses its quorum takes 30 s longer to fail. One into a pipe still cannot start again.

**Attempts that failed.** None.
