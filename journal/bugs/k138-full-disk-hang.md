# K138: a full disk could hang the server

**Found by** an independent model testing replication.

**How it showed.** About one time in five, a server whose disk filled under load closed its port, logged nothing, ignored SIGTERM and kept the directory's lock.

**Cause.** After a failed write Pebble's commits never return. An applier then waits with its group locked, and the server's shutdown waited for goroutines that wanted that lock.
The cause was printed only after that.

**Fix.** Shutdown is given 2 s once the disk has failed, and 30 s otherwise, which covers a disk that hangs without an error. The server then exits with the cause.

The new test showed a second way to fail. Pebble's delayed flush starts a new log on a goroutine of its own, and panics if that finds the disk full. A quiet server
would have died with a stack trace, and any test binary that outlived a full-disk test by a minute did. A write that finds the disk full now stops the server and never returns to Pebble.

**Tests.** `TestAFullDiskEndsTheServerThoughItsLocksStayHeld`, `TestPebbleIsNeverToldThatTheDiskIsFull`.

**Cost.** Nothing.
