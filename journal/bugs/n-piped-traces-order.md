# Piped traces lost their order

**Found by.** An independent model testing the clients and connectors.

**How it showed.** Of a trace from before and one from after, the first became the route in most imports.

**Cause.** Undated traces get times a millisecond apart, but those were capped at the present, so a pipe's all tied.

**Fix.** There is no cap. The reader waits until the clock has passed the times that it gave.

**Test.** `TestTracesFromAPipeKeepTheirOrderAndAreNotAhead`.

**Cost.** Undated traces from a pipe or a brand-new file are read at 1,000 a second.

**Attempts that failed.** Counting back from the end needs the whole file first.
