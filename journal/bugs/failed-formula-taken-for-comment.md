# A row whose first cell was `#N/A` was dropped as a comment

**Found by.** Saving a sample of each of the six lists again in some 50 ways, as people and spreadsheets do. This was the only silent misreading in 318 files.

**How it showed.** A table of networks lost its own AS, with no warning. A list of exclusions would have lost a network, and a reload would have lifted it.

**Cause.** A spreadsheet writes a failed formula with a leading `#`, which is also the mark of a comment.

**Fix.** A line that begins with such an error as a whole cell is a row, and so is refused with its line. The table of networks also takes `64500.0`, as the origins do.

**Test.** `TestAFailedFormulaIsNoComment`.

**Cost.** Nothing that was measurable: only lines that begin with `#` are matched. Errors in other languages, such as `#NV`, are still comments.

**Attempts that failed.** None. An AS number such as `6.4500E+04` is still refused, since that form may have lost digits.
