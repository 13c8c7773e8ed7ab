# With a rule for each customer, on distant servers, an outage paged nobody

**Found by** two testers, both models, apart from each other.

**How it showed.** Three servers were 60 ms apart, with 1,000 rules. Three hosts were dark for 120 s, and no page came. With 300 rules it took 96 s, against 24 s with one.

**Cause.** A look took the rules in turn, and each made two or more reads that wait for a quorum. Nothing was decided until it ended, and one failed read threw it all away.

**Fix.** Up to 64 rules are read at once, and what all share is read once a look. A rule whose read fails is left out of that look, and its alerts cannot close meanwhile. With the 1,000 rules the page then came after 36 s (one run).

**Left.** A look still makes two reads for each rule, so it takes about a round trip for each 32 rules. One read for all would need each rule's filter and sample to be worked out apart from the shards.

**Tests.** `TestALookDoesNotWaitForEachRuleInTurn` and `TestOneRulesFailedReadHoldsUpNoOtherAndClosesNothing`.
