# A second revocation spared a token

- **Found by** an independent model, testing the running cluster.
- **How it showed:** A token made between two revocations still enrolled a prober.
- **Cause:** The first revocation's time was kept.
- **Fix:** Each revocation sets it.
- **Test:** `TestEachRevocationOfAProberEndsTheTokensFromBeforeIt`.
