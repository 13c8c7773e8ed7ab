# A replaced server acknowledged revocations, and streamed on

**Found by.** A tester, a model, who switched the old machines on after a restore.

**How it showed.** With the old addresses first in the list, `tokens revoke` printed "Revoked.", and the token then wrote to the live cluster.
A follower of `/events` that was connected when its server was replaced got a fresh `as_of` twice a second, and none of the live cluster's events.

**Cause.** The guard listed what to refuse, so it let through the `Access` service and enrolment. It judged a request only as it came.
The guard for a rolled-back server had the same gap.

**Fix.** [One table says what is still served](../acknowledgements.md#what-a-server-that-is-not-live-serves), and all else is refused: as a request comes, before a write is logged, and as each answer or message leaves.

**Tests.** `TestAReplacedServerEndsItsStreamsAndClientsGoToTheLiveCluster` calls every method of both services. `TestSurvivorsServeNothingOnceTheyAreReplaced` has restarts, and `TestCallsBeginEachSecondThoughAnAddressIsSilent` the pace that tells a starting server in time.
