# A list's header was shifted or dropped

**Found by.** An independent model testing the clients and connectors.

**How it showed.** Under `IP Address  Router  Interface`, split at spaces, a router was named after its interface. `Customer IP,Customer,,` was taken for a title, and the
labels were lost. Both exited 0.

**Cause.** Only a row longer than its header was refused, and a header with no known name had to match the first row exactly.

**Fix.** `IP Address` is one name. A header split at spaces that is longer than every row is refused. Under any other separator, a line of two names or more is a header.

**Test.** `TestAHeaderIsNeitherShiftedNorDropped`.

**Cost.** A space-separated list whose last column is always empty is refused.

**Attempts that failed.** None is on record.

**Afterwards.** An independent model showed that the first fix took a title with commas for a header, so that `203.0.113.0,24` excluded one address. A header now has no
more names than the widest row has cells: `TestATitleWithCommasHidesNoLength`.

A third look showed that no rule about its shape can tell every title from a header. So in exclusions a number beside an address is now excused only under a header that
names the address column too, and a line with a known column name is a header however long it is: `TestAHeaderIsKnownByAnyOfItsNames`.
