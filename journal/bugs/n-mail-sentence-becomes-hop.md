# A sentence in a mail became a hop, and one odd row cut a trace

**Found by** an independent model trying to break the fix of [traceroutes in a mail](n-mail-joins-traces.md).

**How it showed.** Under a row with only a name, "We think that 10.9.9.9 is at fault" made that address the hop. A trace with one row that could not be read ended there as a `gap`.

**Cause.** Any line that supplied an address was joined to the row above. An unreadable row counted as other text, after which a TTL seemed to be skipped.

**Fix.** A line is joined only if it holds nothing but names, addresses, times and marks, and is quoted no deeper. A line that begins with the next TTL counts as that row.

**Test.** Two cases of `TestPrintedTraces`.

**Cost.** None.

**Attempts that failed.** The earlier fix.
