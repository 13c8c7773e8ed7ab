# After an accepted loss, a filter listed another customer's paths

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** `customer=acme` listed only another customer's paths, at three servers of four.
- **Cause:** Matches were cached by shard, as destinations' numbers. An emptied shard numbers them afresh.
- **Fix:** The cache is keyed by the numbering itself, which each load replaces. A filtered read holds the shard once more, briefly.
- **Test:** `TestAFilterForgetsTheNumbersOfAShardThatWasEmptied`.
