# A restore that was killed early left a directory that founded an empty cluster

- **Found by** an independent model testing the operator's tools.
- **Showed as** a ready, empty cluster after 5 of 106 restores that were killed within 0.25 s.
- **Cause:** the mark of an unfinished restore was a row, written only once the database had been made.
- **Fix:** a file, `RESTORING`, is made before the database and removed last. A server refuses a directory that has it.
- **Test:** `TestARestoreThatEndsBeforeItsFirstRowFoundsNoEmptyCluster`.
- **Cost:** none. A restore that is killed before it has written anything still leaves an empty directory or none, as if it had not been run.
- **Failed attempts:** none.
