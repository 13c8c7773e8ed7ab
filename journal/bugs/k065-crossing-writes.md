# K65: an add and a remove that crossed left a destination at some vantage points

- **Found by** an independent model checking the clients' record.
- **Showed as** destinations tracked at some of nine vantage points, after two acknowledged calls.
- **Cause:** each call wrote to every shard by itself, so shards saw them in different orders. A shard that was down missed a call altogether.
- **Fix:** the catalog orders them. See [the design](../one-order-of-edits.md).
- **Test:** `TestEveryVantagePointEndsWithTheEditsInTheCatalogsOrder`, `TestAShardThatWasDownTakesUpTheDestinationsThatOthersGot`.
- **Cost:** as for [K64](k064-new-prober-misses-destinations.md).
- **Failed attempts:** none.
