# A day-old backup turned a failure's detour into home

**Found by** an independent model, testing the operator's tools.

**How it showed.** A backup caught a failure of 40 s, and was restored 25 hours later. The event settled before any probe. The healthy route then paged, and the next failure closed that alert as "undone".
A pause or an outage of a day did the same.

**Cause.** A failure settled by its age alone, though nobody had seen it for all but 40 s of that.

**Fix.** Once it is a day old, the probes that find its paths away must outnumber the others by ten. If they are home, it is undone as usual.
One whose paths can no longer be asked settles after a further day in which other vantage points probe, so that a dead prober does not hold it open for good. A new catalog leader counts that day afresh.

**Tried.** Waiting for 30 that were away, however many were home. Stragglers could have supplied those, and it held a ledger long enough to fail the test of a month's memory.

**Tests.** `TestAFailureThatWasMendedWhileNobodyWatchedForADayIsUndone` and `TestAFailureWhosePathsCannotBeAskedSettlesAfterAFurtherDayOfProbing`.

**Cost.** A failure settles some 10 s later. One that only a single prober saw is still inverted if that prober alone is away for over two days.
