# An old server that started after the others took writes

**Found by.** A tester, a model, in reading a change that had not been released.

**How it showed.** Three old servers booted within reach of the cluster that had replaced them, one 3 s after the rest. When that one was the catalog's preferred leader, it acknowledged 8 to 18 writes at 5 starts of 8. The live cluster never got them.

**Cause.** A leader's wait of 2 s at its start had been taken out, since servers that start together listen for that long. But the last to start finds the others waiting, and is elected before the restored cluster next calls it.

**Fix.** The wait is back.

**Test.** `TestALeaderAcknowledgesNothingUntilARestoreCouldHaveCalled`.
