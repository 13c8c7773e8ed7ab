# K87: after a removal, an older trace became the route

- **Found by** independent models testing the clients, replication and the prober.
- **Showed as** an older import or spooled trace served as the route, and exported with the newer trace's round-trip times.
- **Cause:** a trace was compared only with the route in memory, and a listing took details from the latest row, whatever its route.
- **Fix:** the last route's place in the history outlasts the removal, and details must be of the same route. Paths that format 1 removed [get that note later](n-removed-by-format-1.md). See [the design](../a-paths-past.md).
- **Tests:** `TestNoRemovalChangesAnAnswerAboutThePast`, `TestASpooledTraceFromBeforeARemovalIsHistoryOnly`.
- **Cost:** some 50 bytes of memory for each removed path, while its history lasts.
- **Failed attempts:** none.
