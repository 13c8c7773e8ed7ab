# A sync during an outage gave a customer's destinations another AS, and own prefixes never left

**Found by.** An independent model, with a real FRR.

**How it showed.** A customer's /24 lay inside the operator's /16, and its destinations had been added by hand. Its session dropped, the routine sync ran, and the rule on its AS never paged. The other way round, a /24 that the operator announced for one sync stayed in the origins for good, and its addresses read "not tracked".

**Cause.** A sync remembered only the prefixes that it gave a target. Any other origin went at once if the table covered it, or never if it was the operator's.

**Fix.** The record also has the withdrawn prefixes that hold others' destinations, and the own prefixes that syncs brought. The first keep their origin for `--keep`. Holding all of them for a day would have left a customer under a hijacker's or a scrubber's AS long after that had ended, so another's part of a customer's prefix goes at once.

**What failed.** A second model found four faults in the first fix. That let go after 10 minutes of any prefix whose destinations answered, but they can answer one vantage point and be dark from the rest, and a sync reads only a few. Own space that a sync had seen stayed the sync's though the operator then loaded it; the turn now carries a word that a load resets. A prefix was kept once for its target, and again for its origin. And a held prefix took the traffic of the one around it.

**Test.** Those in `bgpsync/origins_test.go`.

**Cost.** Up to four lookups for each destination in a sync. Own prefixes that a sync of 0.3.0 brought look like the operator's entries, and stay until the origins are loaded again.
