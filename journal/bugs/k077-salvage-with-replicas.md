# K77: `salvage` made nothing from a cluster with `--replicas`

**Found by** two independent models, testing replication and the operator's tools.

**How it showed.** With five servers and three replicas, each server's salvage failed with "this server has no copy of it".

**Cause.** The first shard that the server did not hold ended the whole backup.

**Fix.** Such a shard is written empty, and a warning names it.

**Test.** `TestSalvageGivesTheShardsThatAServerHeldAndNamesTheRest`.

**Cost.** Nothing. Several survivors' shards are not put together: restore each one's backup apart, and `export` from it.
