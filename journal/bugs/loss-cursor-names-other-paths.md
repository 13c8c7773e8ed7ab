# After an accepted loss, an old cursor was taken

- **Found by:** an independent model, testing the running cluster.
- **How it showed:** Once the emptied shard had had as many entries, all 16 of a follower's numbers named the wrong destination.
- **Cause:** Tokens were tied to the cluster's id, which a loss does not change.
- **Fix:** From cluster version 2 they are tied to its accepted losses too. A stream that is open across one is ended. Tokens about other shards end as well, and a cluster with an earlier loss ends its tokens once, as the upgrade finishes.
- **Test:** `TestAShardThatLostEveryCopyIsRefusedUntilThatIsAccepted`.
