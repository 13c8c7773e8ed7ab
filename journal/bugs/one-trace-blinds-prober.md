# One trace took a vantage point offline

**Found by.** An independent model, testing the running cluster.

**How it showed.** A dual-stack prober tracked only IPv4. After one trace of an IPv6 address that its host had no route to, none of its routes was current, for good.

**Cause.** An IP version counted as refused while its last packet had been. No other came, and the prober's tests tried only the same address. The same happened when the last tracked IPv6 destination was removed while refused.

**Fix.** One-off orders are marked, and leave the record of an IP version alone. The leader tells a prober which versions it has no path over, and it forgets those. Before one refusal counts for all, it tries a destination that lately answered.

**Test.** `TestNoOneOffTraceBlindsTheProber` and the two that follow it, `TestAProberIsToldWhichIPVersionsItHasNoPathsOver`.

**Cost.** Two new fields in the sync, which older programs ignore. Both server and prober must be upgraded.

**Attempts that failed.** None.
