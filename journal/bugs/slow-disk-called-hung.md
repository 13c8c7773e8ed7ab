# A slow disk was called hung, and its server was never ready

**Found by** about one seed in 300 of the simulation's `members`, such as 178 and 400. It came with the fix that makes a server with a hung disk not ready, and was never released.

**How it showed.** A server whose syncs took 2 s said that its disk "has not finished a write for 4s", though it finished one every 2 s.

**Cause.** The rule looked at the age of the oldest write, which includes its wait behind the one before.

**Fix.** A disk is hung only if no write has finished for 3 s while one waited. A slow one still gives up leading.

**Test.** `TestASlowDiskIsNotCalledHung`. **Cost.** None.
