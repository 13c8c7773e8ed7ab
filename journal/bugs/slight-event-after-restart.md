# A change of one path became an event just after a restart

**Found by.** An independent model checking its record of a cluster under faults, once. The cause was found by reading, and shown only in a test.

**How it showed.** A rolling restart was followed by an event of one path.

**Cause.** A change of under 8 paths is an event if it is 1% of all. That total lacked the shards that had not called a new pool, and the probers that had not called a new leader.

**Fix.** The total has every vantage point that has had a prober. In a pool's first second, roll calls wait for every shard.

**Test.** `TestAFewPathsAreNoEventJustBecauseTheRestAreUnheardOf`.

**Cost.** While a shard is down, a new pool's first event can be a second later.

**What is left.** A shard that has been silent since the pool began is still not in the total. The original run was not repeated.
