# A prefix got its rarest origin

**Found by.** An independent model, testing the running server.

**How it showed.** With 4, 3, 1 and 1 routes, an origin with 1 won.

**Cause.** The vote was right only with a majority.

**Fix.** Origins are counted.

**Test.** `TestEveryTableCountsWithItsCommonestOrigins`.

**Cost.** A sort for each prefix, not measured.
