# Valid OPENs were refused by the BGP-LS listener

**Found by** a tester, a model.

**How it showed.** NOTIFICATION 2/0, for extended lengths (RFC 9072), and for the software version's present encoding.

**Cause.** GoBGP decoded every capability.

**Fix.** Only the two that are used are read.

**Test.** `TestAnOpenMayHaveLongLengthsAndCapabilitiesThatAreNotUsed`, `FuzzSession`.
