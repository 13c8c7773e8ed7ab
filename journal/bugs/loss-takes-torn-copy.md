# `accept-loss` took a torn copy over a whole one

- **Found by:** an independent model, reading the code. Another then showed it on the running cluster.
- **How it showed:** A joiner had a snapshot, but not the entries after it, when two disks were lost. It was named as the best copy, the shard started empty, and a whole copy of all 100 routes was overwritten.
- **Cause:** Copies were ranked by their logs alone. Only the chosen server found that its rows were ahead of its log.
- **Fix:** Reports list the groups that are torn, and such a copy ranks as empty. A server of the earlier release does not say so.
- **Test:** `TestATornCopyIsNotTakenForTheBest`.
