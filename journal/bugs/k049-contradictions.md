# The documents contradicted each other in twelve places

**Found by.** An independent model that listed what release 0.1.0 promised.

**How it showed.** Two pages, or a page and a comment in the API, gave different answers to one question.

**Cause.** Each fact was written in several places, and a change reached only one. Some were first stated without their exceptions.

**Fix.** Each was held against the code, and the words were changed. In rows 4 to 8 and 10 to 12 the broader statement had never been true.

| | Question | What the code does | Mended in |
|---|---|---|---|
| 1 | Can an answer be wrong? | Yes, while a bug is open. The two that were meant are [fixed](k002-undone-detour-current.md), [both](k008-rows-share-a-key.md) | guarantees, which keep the promise and name the breaches |
| 2 | When is a prober unheard? | After 9 s (`shard.UnheardAfter`), for `online` too | route.proto, cluster.proto |
| 3 | What is `checked_at`? | The last probe that any hop answered, whether or not it agreed (`storeCheck`) | route.proto, guarantees |
| 4 | Where is a carried hop from? | This path's earlier trace or, in a discovery and among the first hops, other paths | route.proto |
| 5 | Does a data directory hold a secret? | A prober's holds its key by default | security |
| 6 | May `CreateToken` be repeated? | It makes no second token, but without `request_id` it gets `already_exists` | api, access.proto |
| 7 | What does `hop_cap` limit? | All that is booked. [The rest](k024-hop-cap.md) can exceed it | configuration, planner |
| 8 | Can a prediction replace a measured route? | Not in `GetRoute` or the history. In an event's paths it can, with its label | api |
| 9 | What becomes of over 64 hops? | Another tool's trace is cut, our own JSON line is skipped, and the `Import` call refuses | files |
| 10 | Is an excluded destination ever probed? | Until its prober's next sync, or for 8 s if that is cut off | cluster.proto |
| 11 | Has the history every route? | Those within retention | api |
| 12 | One alert for a flap, and delivery at least once? | Within the hold, and for three days | alerts |

The command line and the page still say "not heard for 10 s" of a route that is unheard after 9.

**Test.** None can tell whether two sentences agree. `cmd/changewatch/docs_test.go` holds the manual's links, calls, flags, settings and test names against the code.

**Cost.** Nothing: no behaviour changed.

**Attempts that failed.** None.
