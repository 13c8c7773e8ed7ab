# Roll calls when samples are silent

Three known issues had black holes that were shown late: [for one site](bugs/one-site-hole-late.md), [after a restart](bugs/n-late-hole-lacks-first-paths.md) and [behind rationed refusals](bugs/rationed-cuts-late.md).
A log of each call's counts showed the cause of the first two. After the first call, the shard with the hole gave no sample in time for 40 s, though it sent little else.

Seconds until the event is shown, over six seeds unless noted. A story gives up at 130. Each row adds to the one before.

| Build | One site of two: budget 40, imported | The same: budget 25, discovered | Restart 5 s into a hole: budget 25 |
|---|---|---|---|
| Before | never | never | 81 to 97 |
| Samples lapse with their call | never | never | 34 to 85 |
| Checks count at their recent cost | never | never | 30 to 43 |
| A vantage point's own cells are asked first, seven at once | never | 21 to 57 | 27 to 51 |
| Its own samples count against staleness | 18 to 34 | not run | 13 of 100 stories of both timings split or lacked paths |
| Samples at the cut go before other urgent work | 18 (four seeds) | 19 to 23 (four seeds) | 4 of 100 |
| And are sent however long that queue is | not swept | not swept | 12 to 19, and none of 200 |

The last two steps matter because a starved call finds the wrong cell. One origin's cell can be proved by the traces that are there already, while the whole hop's has no sample. The origin then became an event, and the hop another, 50 s later.

**Not chosen.** Longer calls at small budgets: every change that overlaps a call waits for it. Making a site of any eight traced cuts at one hop: it would have no rate, so nothing could be inferred.

## What it cost elsewhere

78 fresh seeds of `n-healed-black-hole.yaml`, in pairs, with the fixes for rationed refusals too:

| | Before | After |
|---|---|---|
| Runs with a false event | 0 | 0 |
| Runs with a repair shown as an event | 4 | 10 |
| Runs with false stays | 4 | 9 |
| Events reached; placed | 53.8%; 48.4% | 53.5%; 48.4% |

A build without the last two steps had 6 and 4 runs with such a repair on 40 other seeds, and 9 and 9 on 29 drawn ones. There, runs with a false event went from 3 to 1, and events placed fell by 5 points. Which of these differences are chance is not known.
