# With `--replicas`, a backup failed at once when a shard's leader died

**Found by** an independent model testing changes of members.

**How it showed.** Killing another server that held a shard failed a backup in 0.8 s, despite the promised wait of 15 s.

**Cause.** The wait came only before the backup began. A shard held elsewhere was then asked for once, from the server that seemed to lead it.
One held here was given 10 s.

**Fix.** Each group gets 15 s, and is asked for again, from whoever leads by then, while none of it has been written.
If its sender dies part way through, the stream cannot be mended, and the client starts again at another server, as before.

**Test.** `TestABackupOutlastsAHolderThatFails`.

**Cost.** A backup that must fail takes longer to.
