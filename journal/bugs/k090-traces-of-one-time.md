# K90: traces that share a time depended on the order of files

- **Found by** independent models testing the clients and incidents.
- **Showed as** other rows and routes in another order of files or after a round trip, and 15 of 20 rows page by page.
- **Cause:** the first to arrive counted as the newer, and late ones were ordered by a checksum. A page could end between two, while `until` leaves out its own time.
- **Fix:** one order by content, and a page never parts rows of one time. See [the design](../a-paths-past.md).
  The reports of an mtr log had already been given times a millisecond apart.
- **Tests:** `TestTracesThatShareATimeGiveOneHistory`, `TestPagesOfAHistoryNeverPartRowsOfOneTime`.
- **Cost:** a page of history may be shorter than its limit, or longer if that many rows share one time.
- **Failed attempts:** none.
