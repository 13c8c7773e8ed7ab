# Ctrl-C did nothing while a command waited on a pipe

**Found by.** An independent model testing the clients.

**How it showed.** `import -` and `paths` with a stopped reader outlived SIGINT and SIGTERM.

**Cause.** Signals only cancelled a context, which a read or write of a pipe does not watch.

**Fix.** A client that has not ended 3 s after a signal exits 1.

**Test.** `TestAnInterruptEndsACommandThatWaitsOnAPipe`.

**Cost.** Nothing.

**Attempts that failed.** Restoring the signals' default after the first was rejected: the lab's commands must clean up.
