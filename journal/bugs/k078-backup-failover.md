# K78: `backup` did not turn to another server, and could hang

**Found by** an independent model testing the operator's tools.

**How it showed.** It failed after 15 s if the first server was leaving, though two were ready. Without a key it waited for ever on a server that froze part way.

**Cause.** The client chose a server by its quorum, while a backup needs one that is ready. The stream had no limit on silence, and one try.

**Fix.** `Client.TakeBackup` chooses a ready server, gives it up after 45 s of silence, and starts again at another. Into a pipe it can do so only before the first byte, and fails after that.

**Test.** `TestABackupTurnsToAnotherServerOrFails`.

**Cost.** Nothing.
