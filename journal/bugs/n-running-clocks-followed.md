# A bad time source could move a running cluster's clock for good

**Found by** an independent model holding the documents against the promises of 0.1.0, which said that setting a running server's wall clock changes nothing.

**How it showed.** With most wall clocks ten days ahead for 20 minutes, every later timestamp was ten days ahead.

**Cause.** The [new cluster clock](../lease-and-clock.md) followed a jump that had stood for 10 minutes, so that a cluster which booted without the date would recover by itself.
That traded a harm which a restart mends for one which nothing does.

**Fix.** A server never vouches for a later time than its wall clock at its start implies. It vouches for an earlier one only while its wall clock shows it.

**Test.** `TestWallClocksThatAreSetAheadCountOnlyFromARestart`. It replaces a test that required a lasting jump to be followed.

**Cost.** As in 0.1.0, servers that started behind stay behind, and warn, until most have been restarted.

**Attempts that failed.** None. Keeping the least offset ever seen was not chosen: after a passing jump back, the running servers could not tell a restarted one the time.
