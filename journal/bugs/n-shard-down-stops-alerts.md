# One shard with no quorum stopped every alert

**Found by.** An independent model testing the clients and connectors.

**How it showed.** Of five servers with three replicas, two were killed. All 300 paths of a vantage point on a healthy shard were refused, and nobody was paged.

**Cause.** Each look at the events needed every shard, and was dropped whole at its first error.

**Fix.** A look first asks which shards answer, and reads only those. An event that fails for another reason is set aside alone. A partial look can
open or widen an alert. It cannot close one that counted a silent shard's paths, seal a window, or shrink what a percentage is of. The next whole look reaches back over the partial ones.

**Test.** `TestASilentShardHoldsUpNoOtherShardsAlert` and the four that follow it, `TestASilentShardCanBeOmitted`.

**Cost.** One small read of each shard a second, and one count a minute for each rule with a percentage. While a shard is down, looks are about 10 s apart, `window_ended` waits, and charts of progress have a gap. The stored state gains four fields.

**Attempts that failed.** None.
