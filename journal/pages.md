# Pages that fit

Three faults had one cause: a page was bounded by a count of paths, and a path says nothing of size. `ListChanges` with a `page_size` of 10 returned 29,990 rows,
since it stopped only between paths. An export held a shard while it read 256 whole histories. And IPv6 routes with details passed gRPC's 4 MiB.

## Size

| Option | Why not, or why |
|---|---|
| Fewer rows a page | A row is under 100 bytes, or over 20 KB with 64 IPv6 hops on two routes and the inventory's names. A count that is safe for the one is useless for the other. Not built |
| Count bytes where each kind of page is made | Names are added later, outside the shard's answer, and parts of a page are written side by side on several servers. Not built |
| Measure the finished page, and cut it (chosen) | One place, for every call. What is cut from a single page was made in vain; a stream loses nothing, since it sends the rest as a further message |

Cutting needs a token for any row. Tokens held a shard's own numbers, which an answer does not show, so there is a second kind that names the path, and for a history the time.
It costs one more question to the shard, and only after a cut.

Membership updates are not rows. Each shard gets a share of 3 MiB, and a cursor can stop within a shard's accounts. It then keeps the version of its first part, because
the accounts that it sent then may have moved again before the last.

## Deep histories

Nothing says how deep a history is until it is read. A hold now takes one path, doubles while paths prove shallow, and never takes over 16, so that a run of shallow paths
cannot lead into 256 deep ones. The run is `export history` of 256 paths with 2,880 entries each, beside one prober, on a shared machine, once for each build.

| | 78dd322 | Pages of 1,000 rows | Pages of 5,000 (chosen) |
|---|---|---|---|
| Seconds in which no result was acknowledged | 3 | 0 | 0 |
| The server's peak memory | 2.5 GB | 0.23 GB | 0.31 GB |
| The export | 16 s | 19 s | 17 s |

A history that spans several pages is read once for each, which is why the export asks for large ones.
