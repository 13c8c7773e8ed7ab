# Traces of untracked addresses took twice their share

**Found by.** An independent model, testing the running cluster.

**How it showed.** Silent addresses behind 24 routers took 41% to 45% of the budget, against a fifth.

**Cause.** Each was charged a fixed 20 probes.

**Fix.** The rest is charged when its result comes. A result is also taken if its trace has been ordered again meanwhile.

**Test.** `TestOneOffTracesAreChargedTheProbesThatTheyTook`.

**Cost.** Such traces wait longer for each other.

**Attempts that failed.** None.
