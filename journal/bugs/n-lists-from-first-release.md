# A backup of 0.1.0 is sent its configured lists again (open)

- **Found by** an independent model testing the operator's tools.
- **Showed as** 20 paths where 15 were left, after a restore: five destinations of the file had been removed by hand before the backup.
- **Cause:** 0.1.0 kept what it had sent beside each server's data, and not in the cluster or its backups. The same lack lets a server that had missed a reload remove, at the upgrade, a destination that was added again by hand.
- **Fix:** none. A destination that was removed by hand and one that was added to the file but not yet loaded leave the same backup and the same file, so any rule gets one of them wrong.
- **Test:** `TestABackupOfTheFirstReleaseIsNotSentItsListAgain`, which is expected to fail.
- **Cost:** none.
- **Failed attempts:** none was built. Taking a file that is older than the backup for loaded would silently skip one that never was. Refusing it until it is touched only delays the same load.
