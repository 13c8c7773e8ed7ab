# With one of three down, quick clean restarts stopped the cluster

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** The second of two rolling restarts waited for the dead server. So did a server that was stopped again before it had been answered.
- **Cause:** A seal named as witnesses only servers that had sent a report, and one that has just started is ready before it has. A run that was not yet whole erased the seal and wrote none.
- **Fix:** A server that has just been heard to start is a witness. A short run passes the seal on with its own number added, and the witness tells all the recent runs that it knows of.
- **Test:** `TestWithOneOfThreeDeadRestartsMayFollowAtOnce`.
