# One BGP-LS link with no metric stopped the whole feed

**Found by** a tester, a model.

**How it showed.** A later failure opened no event, and after two minutes the topology was set aside.

**Cause.** The table made no topology at all.

**Fix.** That link is left out, with a line in the log. One that had a metric keeps it, since leaving it out would pass for a failure. A name that cannot be kept no longer refuses a topology either.

**Test.** `TestWhatIsNotUnderstoodCostsOnlyItself`.
