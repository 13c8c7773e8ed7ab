# `destinations remove` said that nothing had been tracked

**Found by** an independent model testing the clients and connectors.

**How it showed.** It did so in 22 of 40 calls beside other edits, and always before the first prober. The removal itself was right.

**Cause.** It took the difference between two counts of all paths for its own doing.

**Fix.** It gives both counts, and draws no conclusion.

**Test.** `operate.txtar`.

**Cost.** None.

**Attempts that failed.** None.
