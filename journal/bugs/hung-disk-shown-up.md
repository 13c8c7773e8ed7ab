# A server whose disk had hung showed as up

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** `status` had no problem, and a clean restart of another server then stopped the cluster.
- **Cause:** Readiness ignored writes that had stalled. The hung server still gossiped, so it was a second witness, which could never answer.
- **Fix:** After 3 s of a stalled write a server is not ready, and is no witness. `status` names any other server that is not ready, and says why. A hung disk shows only once something is written to it.
- **Test:** `TestAHungDiskShowsAndIsNoWitness`.
