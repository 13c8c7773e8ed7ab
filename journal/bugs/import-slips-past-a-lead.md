# Paths that were imported as a lead was followed had no state

**Found by.** Seeds 8270 and 9790 of the simulation's `newcomers` at commit b626ec7b.

**How it showed.** An event read as caught up on every shard, but lacked all of a new vantage point's paths across its lead, for a moment. That its prober was unheard proved to be beside the point.

**Cause.** The planner lists a lead's paths, and its entry is applied a moment later. An import after that entry is listed by the shard, which then knows the site. One before the listing is listed by the planner.
One in between was listed by nobody until the planner next read its imports. The shard also passed over an import that replaced an older route, if the vantage point had never probed.

**Fix.** The entry names the leads that it calls followed. The shard gives a state to each path that lacks one, and whose route crosses such a lead and is from before the round. An import that replaces a route is listed like a first one.

**A first attempt** had the planner name them only if its shard was at cluster version 2. Seed 8270 still failed: a new shard has no version until its first entry. The field is now dropped where an entry is given its version.

**Tests.** `TestALeadThatANewShardFollowsDuringAnImportLacksNoPath`, `TestAnImportGetsItsStateWhetherItComesBeforeOrAfterTheListing`, `TestFollowedLeadsAreNotLoggedBeforeTheSecondVersion`.

**Cost.** A field in the log, from cluster version 2. Before that the gap remains. With 200,000 paths across a lead, its entry takes 0.5 to 2.6 ms to apply if routes were imported or discovered during the round, and some 15 µs otherwise. Looking up each path's state had taken 10 ms.
