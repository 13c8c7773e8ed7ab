# An inventory's `ifDescr` column was ignored

**Found by.** An independent model that tested the clients.

**How it showed.** An SNMP export loaded with no names for its ports. So did one with `Port Name`.

**Cause.** Neither was among the headers for an interface, and other columns are ignored.

**Fix.** Both are now, after the others, so that `ifName` wins where both are given.

**Test.** `TestAnInterfaceIsNamedAsSNMPExportsHaveIt`.

**Cost.** Two rows that give one address different names in such a column are now refused, as under any other header.
