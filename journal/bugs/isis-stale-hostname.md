# A router with a new system ID blocked every IS-IS dump

**Found by** a tester, a model.

**How it showed.** `no single router has the hostname`, for 18 hours.

**Cause.** FRR keeps a row of hostnames long after its LSP has gone, and each row counted as a router.

**Fix.** Of the IDs with one hostname, the LSP's is the one that fits its place in the list, which is in order of ID, and that a neighbour names.

**Test.** `TestRealDumpsGiveTheWaysThatTheirRoutersTook`, `TestRoutersWithOneHostnameAreToldApartByTheirOrder`. `TestOtherOutputIsRefusedWithItsCause` used to want that dump refused, and now has one whose table lacks a router.
