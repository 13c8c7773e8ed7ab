# K64: a prober that first connected during an add missed destinations

- **Found by** independent models testing replication and the clients' record.
- **Showed as** vantage points that were a few destinations short for good.
- **Cause:** its shard read the common list before the add, and committed the vantage point after the add's entry.
- **Fix:** the list and the edits go through the same rounds. See [the design](../one-order-of-edits.md).
- **Test:** `TestEveryVantagePointEndsWithTheEditsInTheCatalogsOrder`.
- **Cost:** a change of destinations or vantage points waits for a round of each shard, up to 20 ms more. New fields in both logs, and a new call between servers.
- **Failed attempts:** none.
