# A purge gave a dead router's overload bit to a healthy one

**Found by** a tester, a model.

**How it showed.** `impact` counted 0 paths of 40 through the router that had purged the LSP.

**Cause.** An LSP's owner was found by its hostname, and a purge has its purger's (RFC 6232).

**Fix.** The owner goes by the LSP's label and its place in the list. Nothing inside a purge is used.

**Test.** `TestRealDumpsGiveTheWaysThatTheirRoutersTook`.
