# A server without a quorum could name another cause

**Found by** the CI run, on a busy machine: `TestAServerWithoutAQuorumRefuses` failed once.

**How it showed.** The refusal had the right code, but said only that the shard's leader "did not take the call".

**Cause.** A server that lacks a shard, or is still catching up in it, passes reads to its leader. That way of giving up had its own words.
On a busy machine the first server of a new cluster was still catching up when the other two were stopped.

**Fix.** Both ways say that there is no quorum, and the leader's failure follows as detail. The old test is unchanged.

**Test.** `TestAReadThatIsPassedOnIsRefusedForWantOfAQuorum`, in which the server never holds the shard.

**Cost.** None.

**Attempts that failed.** None.
