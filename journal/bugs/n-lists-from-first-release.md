# A backup of 0.1.0 was sent its configured destinations again

- **Found by** an independent model testing the operator's tools.
- **Showed as** 20 paths where 15 were left, after a restore: five destinations of the file had been removed by hand before the backup.
- **Cause:** 0.1.0 kept what it had sent beside each server's data, and not in the cluster or its backups.
- **Fix:** a destination that was removed by hand and one that was added to the file but not yet loaded leave the same backup and the same file, so any rule gets one of them wrong.
  The operator knows which. So while the common list is as 0.1.0 left it and holds only part of the file, a server with no memory takes the file for an old copy: it warns, and loads it once it is touched or edited.
- **Test:** `TestABackupOfTheFirstReleaseIsNotSentItsListAgain`.
- **Cost:** rows that really are new wait for that step.
- **A wrong guess:** this was first dismissed, as only delaying the same load. But nobody has to touch the file, and the cluster then stays as it was backed up.
- **What no rule can mend,** for the same reason, is a step of the upgrade:
  - A server that had missed a reload sends its edit at the upgrade, as it would at any restart of 0.1.0. That removes what left its file, even if it was added again by hand: nothing recorded who added it.
  - Origins and an inventory are replaced whole, so a table that differs from its file may be older or newer. They are loaded. So are exclusions, since that errs towards not probing.
