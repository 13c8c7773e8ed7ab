# A trace that began at the destination gave it a false distance

**Found by.** An independent model trying other people's files.

**How it showed.** `mtr -f 30` of a route of 4 hops was stored as 30 hops long, and counted as a change.

**Cause.** A destination answers at any TTL from its distance on, and the first reply was believed.

**Fix.** In every format, an arrival at the first TTL tried is dropped unless that is 1.

**Test.** `TestAnArrivalAtTheFirstTTLTriedGivesNoDistance`.

**Cost.** Such a trace is skipped at import.

**Attempts that failed.** None is on record.
