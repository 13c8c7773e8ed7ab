# A restore onto a full disk could panic

**Found by.** An independent model that tested the operator's tools.

**How it showed.** 9 of 84 restores onto a small tmpfs ended with a stack trace, and not the cause.

**Cause.** A failed disk makes `Restore` return while its worker may still be reading. It then closed the decompressor under that worker.

**Fix.** The decompressor is left to the collector. At a concurrency of one it has no goroutines. Waiting for the worker would hang, since a call to a failed disk may never return.

**Test.** `TestADiskThatFillsWhileTheBackupIsBeingReadEndsTheRestoreWithNoPanic`.

**Cost.** None.
