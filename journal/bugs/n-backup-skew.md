# A backup's catalog was minutes newer than its shards

- **Found by** an independent model testing the operator's tools.
- **Showed as** a restored event with "0 paths moved", which had come and gone during the backup; and a restored vantage point that never got the edits of destinations made during it.
- **Cause:** each group was read only when its turn came to be written, with the catalog last. By then the catalog had final totals for ledgers that the copied shards lacked, and had forgotten edits that they needed.
- **Fix:** a view of every group is taken before a byte is written, the catalog last, and taken again if that was slow. It is never over 5 s, and an edit is forgotten only 5 s after all shards have it. Another server holds its view until the request's body ends.
- **Test:** `TestASlowBackupIsOfOneMoment`. The wait before forgetting has no test of its own.
- **Cost:** servers keep deleted rows on disk until their shard is written. A backup fails if a server that it fetches from stops before its turn, or if five attempts to read all groups are too slow. Servers fetch with POST.
- **Failed attempts:** none.
