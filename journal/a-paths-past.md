# A path's past does not hang on its present route

Everything about a path's past used to be found through its route in memory. A first imported route had no row at all. The time of
that route said whether a new trace was late, and which paths a listing had to read. A removal erased both.

## Removals
- A removal writes a row for each route that may have none: every import, and a probed route that has outlasted its row.
- Applying an entry may read no row, since rows can be ahead of the log. So each vantage point keeps, in its checkpoint, the place in the
  history of each removed path's last route (`shard/past.go`). Anything older is filed as history. That very route may come back, so importing a file again undoes a removal.
- It also keeps when paths were removed, and which have a mixed trace that is newer than their route. Listings read those paths too, on all days.
- These notes age out with the rows.

A list by the routes of a past time agrees with `route --at`, which gives a removed path's last route for any later time. The account of
a change's zones does not go that far: a path that had been removed by then is not in it.

## Ties
Traces of one time were ordered by arrival, or by a checksum, and two of one route shared a key. They are now ordered by their content
(`shard/ties.go`), by the same rule when storing and when reading. An import's key has a checksum of the whole row, and a reader merges the copies.

## Format 1
Its entries are applied as they were, and its ties keep their order. It noted no removal, so at the upgrade every destination without a
route counts as removed then, and a listing of changes since before the upgrade reads every path. The last time of a path that it
removed is only in the rows, so the leader reads it there and puts it in the entry.

## Cost
Removing a vantage point with 250,000 imported routes writes as many rows, and keeps some 50 bytes of memory for each until they age out.
That holds up its shard for some 0.4 s, so an entry removes only one of that size.
Three more parts for each vantage point in the checkpoint, and two more kinds of row, all in format 2.
