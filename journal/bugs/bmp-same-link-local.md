# Two neighbours at fe80::1 shared a table

**Found by.** An independent model that tried to break the fixes of tables and lists.

**How it showed.** One went down on a real FRR, and the sync had 1 of 4 prefixes.

**Cause.** Peers went by their addresses alone.

**Fix.** A link-local one also goes by its AS and BGP id.

**Test.** `TestNeighboursWithOneLinkLocalAddressAreToldApart`.

**Cost.** Two links to one router that has the same address on both still share a table. BMP's header cannot tell them apart.

**Attempts that failed.** None. The same tester found that FRR 8.4 leaves routes out of its feed after policy. Nothing in the stream shows that, so the manual says what to use instead.
