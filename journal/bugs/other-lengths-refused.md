# A column of cable lengths stopped an upgraded server, and some prefix lengths were still dropped

**Found by.** An independent model that tried to break the fixes of tables and lists.

**How it showed.** An inventory with `length_km`, and traffic headed `bits`, were refused. A second column of lengths, or one headed `plen`, was ignored.

**Cause.** The fix for dropped lengths had borrowed the destinations' test, which suspects any name with such a word in it, and took the first such column only.

**Fix.** In these two lists a name must speak of nothing but addresses. The first length that a row fills in counts.

**Test.** `TestOnlyAColumnThatMayBeAPrefixLengthIsRefusedAsOne`.

**Cost.** Nothing.

**Attempts that failed.** None.
