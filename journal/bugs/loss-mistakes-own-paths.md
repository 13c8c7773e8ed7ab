# After `accept-loss`, a shard mistook which paths a list may remove

- **Found by** an independent model, testing the two fixes before it on the running cluster.
- **How it showed:** An old copy deleted imported routes, an emptied shard let a list take imported paths, and rows that had left the list were probed again.
- **Cause:** The edit that stands for the forgotten ones counted as a person's. The roll did not say which paths were a vantage point's own, and the shard guessed them by today's list while it replayed earlier edits.
- **Fix:** That edit spares own paths and those that the roll still has. The roll records own paths, and nothing is guessed during a replay.
- **Test:** `TestAShardThatHasGoneBackKeepsJustThePathsThatAListDidNotAdd`.
- **Cost:** An old copy keeps an imported path that a person removed over an hour before the loss was accepted.
