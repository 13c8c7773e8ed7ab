# A page of destinations showed half of an edit

**Found by.** An independent model that recorded clients' requests.

**How it showed.** While one destination was swapped for another on six servers, 3 to 4% of pages had both, or the old one without its labels.

**Cause.** The shards agreed on an edition. The common list and the labels were read from the catalog afterwards, at any.

**Fix.** The page is made again if the catalog has a later edit once all is read. A single shard is held to the edition too.

**Test.** `TestNoEditFallsBetweenTheShardsDestinationsAndTheCatalogs`.

**Cost.** More pages are made twice during edits, and one vantage point's page waits for its shard to take up the latest edit.
