# `salvage` gave no warning for a deposed leader's copy

- **Found by:** an independent model, reading the code. Another then showed it on the running cluster.
- **How it showed:** The restored cluster lacked an acknowledged route, and `salvage` had printed nothing.
- **Cause:** It compared the copy with what was known to be committed by index alone, and the copy had a long tail that never committed.
- **Fix:** It compares terms first.
- **Test:** `TestADeposedLeadersLongTailIsStillBehind`.
