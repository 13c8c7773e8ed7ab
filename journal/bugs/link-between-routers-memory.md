# A hint at the link between two large routers killed a server

**Found by.** An independent model, testing the running cluster.

**How it showed.** Each had 2,500 IPv6 ports in one /64, with no prefix lengths. `GetImpact` gave 12,510,002 hops, and `Hint` killed the server.

**Cause.** Any two addresses of a /64 were taken for a link, and both ends of every pair were listed.

**Fix.** A /64 in which a router has several ports counts as cut up, so only neighbouring addresses face each other. Each end is listed once, and found by search.

**Test.** `TestTheLinksBetweenTwoRouters`.

**Cost.** A router with two addresses on one whole /64 needs the prefix length in the inventory.

**Attempts that failed.** None.
