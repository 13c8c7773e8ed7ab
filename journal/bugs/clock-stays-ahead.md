# A clock that went ahead stayed ahead, and one that restarted lagged

**Found by.** Independent models, testing the running cluster.

**How it showed.** If most servers started with their wall clocks ahead, every later timestamp was.
Apart from that, a server that had restarted with a wrong wall clock, or beside one, dated answers 0.1 to 1.3 s before their calls.

**Cause.** The cluster's clock only ever ran at full rate or stepped forward. And where no majority of wall clocks helped, a restarted server had only its logs, which stop while there is no quorum.

**Fix.** A server runs the clock 2% slow while that is over 1 s ahead of its own wall clock. Each report between servers now carries the sender's reading, and the hearer steps up to it.
That gives a restarted server the time before it can answer. It also means that the cluster runs slow only while every member that is up agrees, with no vote.

**Tests.** `TestAClockThatWentAheadComesBack`, `TestItRunsSlowOnlyWhileEveryWallClockIsBehind`, `TestAServerThatRestartsWithAWrongClockTakesTheTimeFromOneThatRan`.

**Cost.** A field between servers, from cluster version 2. Meanwhile durations read 2% short, and a route ceases to be current after 9.2 s and not 9.
If all wall clocks are wrongly behind, the cluster drifts towards them, and steps forward again when they are put right.

**Wrong guesses.** We had thought that leases bound the rate to 1%. They are measured on monotonic clocks alone.
The first try lost for good what it had lost during a passing jump back, since a server follows no wall clock that jumps ahead. It now follows one as far as the cluster had been.
It also ran slow during an upgrade, and a model found that a server of 0.3.0 then called every route unheard after 8 minutes. It now waits for cluster version 2 (`TestItKeepsItsRateBesideAnEarlierRelease`).

**Left.** A clock that is days ahead takes months, so [it no longer leaps there](../clock-leaps.md). After all servers restart, one that has heard no other dates its status by its log. It says that it is not ready, and knows nothing later.
