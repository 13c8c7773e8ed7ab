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

**Where the last router answers others.** A hole that took only some of its destinations was still missed. Such a change now gets a contrast (`contrast.go`): twelve checks at that router on the dark path, and twelve on a path that it answers, in random order.
Ten replies to one and none to the other rule out a ration. The change is then sighted, and its roll call believes silence.

| On fresh seeds | Before | After |
|---|---|---|
| 32 holes of a half or a tenth of a router's destinations, of which missed or partial | 32 | 0 |
| 16 holes of one vantage point | 12 | 8 |
| 382 harmless rations, of which made an event | 12 | 12 |
| Paths reported of 60, in one run on FRR | 12 | 60 |

A contrast costs up to 32 probes, and a shard makes at most one in 2 s. Sightings and calls gain a field, from cluster version 2.
In 80 pairs of drawn runs, with the fixes for [rationed outages](rationed-outage-pages-twice.md), false events stayed at 3 and 96% of events were detected. Runs with a late closing fell from 37 to 31.
Those with a `false_unseen` rose from 11 to 17, and with a repair shown as an event from 5 to 7. Neither rise was traced.

**What the contrast broke.** At first it also took paths that had lost only their last router, and half the table's holes are such. An independent model then showed a harmless rehash onto a router that never answers, which paged.
No probe tells those two apart, so a contrast now needs two lost routers, and those holes are missed as before (`TestARehashOfSilentDestinationsOntoAMuteLastRouterIsNoEvent`).

**Still open.** The other path must be in the same shard, so a hole of one vantage point can be missed, or found late and in part. A router with under ten replies to spare passes no contrast.
A contrast across shards should cure the first. That was not tried. A ration that one shard uses up is [no longer an event](../attribution.md#a-ration-that-one-shard-uses-up).

**Tests.** `internal/plan/silenthole_test.go`.
