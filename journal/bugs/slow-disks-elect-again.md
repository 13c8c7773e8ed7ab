# A leader among slow disks lost the lead again

- **Found by:** the simulation.
- **How it showed:** With every disk taking 2 s to sync, term 2 became 5 after one crash.
- **Cause:** A write that waits for another took over 3 s, so the leader handed over, to a server that was as slow. It gave that 1.5 s, less than the heir needed to store its vote, and then resigned.
- **Fix:** A leader whose disk stalls hands over only to one that is three times as quick. A handover allows for the heir's writes.
- **Test:** `TestAWinnerAmongSlowDisksLastsOrHandsOverOnce`.
