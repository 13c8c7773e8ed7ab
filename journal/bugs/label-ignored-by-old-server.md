# At an old server, a removal by label removed every vantage point

**Found by.** A model, rerunning the script that had first shown it.

**How it showed.** With servers of 0.2.0, `vantage-points remove --vp-label site=old` removed all three vantage points, and `pause` paused all.

**Cause.** Servers before 0.4.0 drop a binary field that they do not know. The client had sent three calls in JSON for that reason, and the guard went with the code for those releases. Nothing took its place.

**Fix.** The client [refuses such a server](../acknowledgements.md#a-server-that-is-too-old), for every call.

**Test.** `TestAServerThatDropsUnknownFieldsIsRefusedBeforeAnythingIsDone`.
