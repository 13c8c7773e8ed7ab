# K97: `diff` missed a change after a silent hop

- **Found by** an independent model testing the clients.
- **Showed as** no difference, where `history` showed one.
- **Cause:** it found the change with silent hops carried over, and then compared the traces as they were stored. It also found the old route by its time, which the new one may share.
- **Fix:** one pass over the history finds both routes. Where silence would hide a difference, they are given with their carried hops.
- **Tests:** `TestADiffSeesAChangeAcrossSilence`.
- **Cost:** nothing.
- **Failed attempts:** none.
