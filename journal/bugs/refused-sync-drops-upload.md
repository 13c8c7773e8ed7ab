# A refused sync dropped a slow upload

**Found by.** An independent model, testing the running cluster.

**How it showed.** An upload at 32 KiB a second ended with "others needed its room", though none did.

**Cause.** A class with no free slot dropped every late body that shared its buffer, whichever slot that held.

**Fix.** It drops only those that hold its own slots.

**Test.** `TestARefusedSyncDropsNoUpload`.

**Cost.** None.

**Attempts that failed.** None.
