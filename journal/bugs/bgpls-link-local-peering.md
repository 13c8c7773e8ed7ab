# A link-local address in any BGP-LS link ended the session

**Found by** a tester, a model.

**How it showed.** NOTIFICATION 3/9, for a BGP peering, which is not even used.

**Cause.** GoBGP decoded each link whole, and its errors ended the session.

**Fix.** The descriptors are read one by one. What cannot be read is left out, with a line in the log.

**Test.** `TestWhatIsNotUnderstoodCostsOnlyItself`, `FuzzUpdate`.
