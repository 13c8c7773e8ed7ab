# A black hole of destinations that never answered was no event

**Found by** an independent model, on real processes and a mock network.

**How it showed.** A black hole took the last two routers from 100 destinations that had never answered. All were stored `dark`, and ruled `not_spreading`. Nothing paged. Beside 100 that did answer, the event had only those. 0.3.0 does the same.

**Cause.** Routers ration their replies, so only a destination's silence was believed. A dark path that used to end in a gap was never sighted, nor sampled by a roll call. The one way left was a crowd of changes at a hop that had not answered since. That looks at the first lost hop, which here still carried other paths.

**Fix.** Such a silence counts if the path has lost two routers, and its shard has not heard the last for two seconds (`silenceTells`). The pool then drops the call if every lost router still answers some shard (`rationed`). It begins at cluster version 2, since an older pool lacks that check.

**What was tried.** The holes are the 24 plays of the first test with six seeds. The 72 harmless plays have one or three shards, and six sets of rations at the last three routers. In 24 of them the last router ceases to answer at all, which no probe can tell from a hole just before it.

| Design | Holes missed or partial | Events in harmless plays |
|---|---|---|
| Before | 23 | 27 |
| The crowd is counted at the first lost hop that is unheard | 3 | 32 |
| `silenceTells` alone | 0 | 44 |
| With `rationed` for every sighting | 0 | 24 |
| With `rationed`, but not for crowds (chosen) | 0 | 32 |

`silenceTells` alone fails because one shard can use up a ration, and the others then hear nothing. The fourth design lost a true event that had been found before: a vantage point, alone in its shard, that is cut off from the last router.

**Cost.** A last router that falls silent for good, behind one that answers once a second, is now an event under one shard too: 6 plays of 6, from none. Without that ration it already was. The added roll calls were not measured at full size.

**Still open.** A hole is still missed if other paths go on hearing its last router, as when it takes half of that router's destinations, or one vantage point. And a last router that begins to ration can make a false event in a shard that gets none of its replies, as it could before. Checks of a silent path and a heard one together, in random order, should tell both apart, as they do for [refusals](../rationed-refusals.md). That was not tried.

**Tests.** `internal/plan/silenthole_test.go`, and `silenthole_known_test.go` for what is open.
