# A comment took the place of a list's header, or became its cells

**Found by** an independent model trying to break the fix of [headers among other lines](n-header-among-other-lines.md).

**How it showed.** Under `Customer IP,Customer`, the comment `# old IP, do not use` gave the label `do_not_use`. In a list with no header line, a comment set off by tabs was stored as two labels.

**Cause.** Any comment that could be a header beat a line with no known name, and a `#` before a tab was a cell in every file.

**Fix.** A line is a title only if the comment comes after it, and the comment names the address where the line does not. A `#` before a tab is a cell only under a header line that has tabs.

**Test.** `TestACommentNeitherReplacesAHeaderNorBecomesACell`.

**Cost.** None.

**Attempts that failed.** The earlier fix.
