# Lists loaded with shifted or lost column names

**Found by** an independent model testing the clients and connectors.

**How it showed.** Eight ordinary lists loaded with exit 0, and label filters and alert rules then matched nothing: among them a header over a rule of dashes or a section's name, `Circuit #` before a tab, and columns lined up with two tabs.

**Cause.** Only the last line above the first row could be the header, and a title beat a comment that named the columns. A tab passed for the space around a comment's mark. Only rows longer than the header were checked for slipping.

**Fix.** The header is the nearest line above that fits, and yields to a comment that names the columns unless it has a known name itself. A `#` before a tab ends a cell. With tabs, a cell under no name is refused if a later name has no cell.

**Test.** `TestAHeaderIsFoundAmongOtherLines` and `TestColumnsThatAreLinedUpByEyeAreRefused`.

**Cost.** A true tab-separated table with an unnamed column and a later empty cell is refused, with its line.

**Attempts that failed.** None.
