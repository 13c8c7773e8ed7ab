# K57: a restart replayed an old edit of a configured list

- **Found by** an independent model testing the operator's tools.
- **Showed as** an exclusion that was added by hand being lifted when a second server restarted.
- **Cause:** each server compared the file with what it had sent itself, so an edit that another had sent was new to it.
- **Fix:** the catalog holds each list's digest, earlier digests and members. A file that matches is not sent, and one that matches an earlier version
  is sent only if it changed at this server, or was written later and is reloaded. Each part is guarded by that record, so none lands after a newer list.
  The memory of release 0.1.0 seeds the record.
- **Test:** `TestOnlyANewerFileIsSent`, `TestALatePartDoesNotLandAfterANewerList`, `TestTheMemoryOfTheFirstReleaseIsTakenOver`.
- **Cost:** a load logs the list's addresses four times more. A server with an outdated copy shows `config_in_force` 0.
- **Failed attempts:** none.
