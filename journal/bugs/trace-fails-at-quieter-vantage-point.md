# `trace` failed at a vantage point that had had fewer orders than another in its shard

**Found by.** An independent model, testing the running cluster with no fault. 0.3.0 has it too.

**How it showed.** After 20 s it said that perhaps no hop answers. The path had been traced 66 times meanwhile.

**Cause.** Only an order from after the request may answer it. That bound was the shard's highest number, but each vantage point numbers its own orders. The tests of requests had one vantage point.

**Fix.** The bound is kept for each vantage point.

**Test.** `TestARequestIsAnsweredThoughAnotherVantagePointHasHadMoreOrders`.

**Cost.** A write to a small map for each order, which was not measured.

**Attempts that failed.** None.
