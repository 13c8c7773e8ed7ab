# A customer was accused of taking its own prefix

**Found by.** A tester, a model.

**How it showed.** CAIDA's table gave the prefix two origins, and the customer was the second.

**Cause.** Only the first was kept.

**Fix.** The table keeps the others as further rows, and each is expected. A sync keeps them while one is still the origin. An aggregate for which a table gives only the members of its AS set still needs `expected`.

**Test.** `TestEveryOriginOfAPrefixIsKept` and `TestEachOriginOfAPrefixIsExpected`.

**Cost.** Origins that were loaded before version 4 must be loaded again.
