# `-o /dev/stdout >> FILE` replaced the file

**Found by** an independent model trying to break the fix of [backups to a link](n-backup-replaces-link.md).

**How it showed.** `export ... -o /dev/stdout >> FILE` exited 0, and all that FILE had held was gone.

**Cause.** That fix followed links to their real name, and `/dev/stdout` is a link to whatever the shell opened.

**Fix.** Another name of standard output or error is written as that stream. A name in `/dev/fd` is added to. Neither is replaced, so a backup into one is not started again at another server.

**Test.** `TestAFileThatTheShellOpenedIsAddedTo` and `TestAnotherNameOfStandardOutputIsNotReplaced`.

**Cost.** None.

**Attempts that failed.** The earlier fix.
