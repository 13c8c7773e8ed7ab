# A reader with an old cursor got every event since in one answer

- **Found by** an independent model, testing the running cluster.
- **How it showed:** The answer had no bound, in the server's memory or against a client's limit of 4 MiB.
- **Cause:** Only accounts were sent in parts.
- **Fix:** Events come some 500 at a time, the newest part first, to watchers and to followers. The cursor holds the next id, and the version at the start, so what changes meanwhile is sent again. Parts by version were rejected: rows are filed by id, so each part would read them all.
- **Test:** `TestAReaderThatWasAwayGetsItsEventsInParts`.
- **Cost:** During a rolling upgrade, a server of 0.3.0 refuses a cursor from the middle of such a backlog.
