# Traceroutes in a mail were joined, and wrapped rows lost their hops

**Found by** an independent model testing the clients and connectors.

**How it showed.** A quoted trace, a sentence and somebody else's rows 7 and 8 were stored as one route that reached its destination. A row that was wrapped before its address was stored as silent.

**Cause.** Any numbered row belonged to the trace above unless its TTL was lower, and each line was read alone.

**Fix.** After other text only the very next TTL goes on with a trace, and a row that is quoted to another depth never does. A row that lacks its address or its times is joined to the next line if that supplies them.

**Test.** Four cases of `TestPrintedTraces`.

**Cost.** A trace with rows left out as "..." now ends there, and the rest is counted as `no_destination`.

**Attempts that failed.** None.
