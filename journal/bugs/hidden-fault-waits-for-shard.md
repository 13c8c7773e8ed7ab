# While any shard was down, a hidden link's failure paged nobody

**Found by** a tester, a model.

**How it showed.** No event opened until the shard was back.

**Cause.** The keeper needed every shard's count of steps.

**Fix.** It counts without the silent shards. Steps that only they have are weighed when they answer, however late, and get an event of their own at the same link.

**Test.** `TestASilentShardHoldsUpOnlyItsOwnPaths`.

**Cost.** Finding that a shard is silent takes 5 s of each look. Until it answers, routes cannot set a topology aside.
