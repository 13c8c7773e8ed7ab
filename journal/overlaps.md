# One path, two causes

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem, and how we knew

With the queue choosing probes, the model found more moved paths than the earlier planner, and gave them back in precision and lapses.
We logged every switch with the true cause of each of its moves, and the facts of example paths at each lapse ([tools](overlaps/tools.patch), laid over the build with `go build -overlay`).

We had expected two causes that share one switch to be the largest loss. In some 25 drawn runs of 30 vantage points, nine had a switch of over 150 paths with mixed moves, and in about four it was large.
The commonest loss was a path that two changes could have moved. We read those by example, and have no exact count for each kind.

| Seen | Cause | Remedy |
|---|---|---|
| A later failure lacked up to 30% of its paths, though their own probes showed it | Traces made after both changes taught the first switch the second's detour, so predicted routes never met the second | A kin's detours leave out the moves that take a later switch's turn. A reply from the later one's detour outweighs a prediction |
| An old event gained another's paths | Any hop that two detours shared passed a path on, even to an older or slight switch | The later switch is known by its turn, or by a hop that a quarter of its moves have, and the first kin must have crossed it while it was off |
| A busy link with 2 to 5 moves had hundreds of votes, and listed thousands of paths | Its moves were refusals from while routers converged. A switch that cuts paths short explained any reply at all | It explains only a refusal or a loop at a hop of its own moves. A slight switch yields to a greater one on the route |
| Such a link took a later cause's moves | It kept the rank of its first seconds, when probes only followed up on moves | The rank falls back once twelve paths have stayed for each that left |
| Thousands of unmoved paths for some seconds | A link with six moves inferred every origin that had moved elsewhere in its kin | It infers only the origins that have left it, or none if nearly all paths stay |
| A lesser link of a prefix shift inferred all its paths | With few traces only its own hop proves a stay, so 90% seemed to move | It infers no new origin before twelve traces, unless next to none has stayed |
| A switch on a detour had ten votes after 15 s | Only paths traced on that detour can vote. The search did not prefer them, the sieve spared them, and the first switch outranked the second | All three were changed, and only the last showed a gain alone: 10 votes became 128. A trace that departs from the usual detour is followed up |
| A young switch went off, and its event closed as undone | Two or three stays of paths that the tree had wrong | Stays cannot end a spell while paths are seen away and none is back |
| A mended link came on again | Another change shifted the later hops as its detour had | A shift is no evidence for a switch that is off |
| Traced paths belonged to no switch | The zone began at a balancer; the trace before had broken off; or it came long before the switch | Each is allowed for |
| A link that failed again made a second event | Of two links with the same paths, the later showed the relapse 0.8 s sooner, and took the blame for 3 s | Links that tied in their last spell also do for the first 4 s of the next |
| A black hole of one origin's 30 paths was never shown | It was under a tenth of its link, and so was put down to routers short of replies | That holds only if the dark paths are scattered |
| A long background event reported all 630 paths of a flap that was over, and five were later served as current though they had moved | It had taken in a false remnant at the flap's link. When that spell was withdrawn, the switch listed the spell before | A round lists a switch only if its own part overlaps that switch's last spell |
| A repair after half an hour made no event | The switch outlived its event, so the repair was a return | Once such a spell ends, its detours count as first routes |

## What it gained

The search, the grouping and the listing all changed in the same hour, so **no figure is the model's gain alone.** On 19 tuning seeds with 136 occurrences, and without the rows on lesser links, votes on a detour and unblamed traces:

| | Before | After |
|---|---|---|
| Reached | 75 | 85 |
| Missed by precision alone; by a lapse | 10; 7 | 3; 12 |
| `false_events`; `false_verified`; `false_undone` | 7; 59; 1 | 2; 0; 1 |
| Mean `route_sets_120` | 0.74 | 0.75 |

## What failed, and wrong guesses

- **Letting every rank fall back** to four times its latest. Stays count only at the hop that was asked, which is the blamed one. So a prefix shift's link lost rank to its unasked neighbours, and its moves seemed to scatter over many small switches.
- **Dividing a stay's weight by three** until a path is back. Paths that were never seen away must be able to show an undo, since the sieve spares most votes.
- **Asking that two paths of an origin have moved** before a thin kin is believed. A new peering's first samples are one to an origin.
- **"Predicted routes are worse because of the model."** Of 230 occurrences' paths, 16% had a wrong prediction: 38% on prefix shifts and 26% on depeerings. Wrong old routes were 1%. A shift of 12,000 paths had 14 to 50 traces, and in the run that we read, tracing got 1 probe in 36.

## What is left

- **Two large causes at one link** share a switch, and so an event.
- **Blame still walks down a zone** when only part of a link's paths move. A stay could count for every link of the zone on that path; we did not try it.
- **A later change on the detour of a thinly traced one** loses the paths whose detour is predicted wrong, or breaks off: 1 to 7% of them. One on an equal-cost way of a detour is inferred by the likeliest route: with half of 9,000 paths on each way and 60 probes a second, its event had 325 after two minutes.
- **Links with one or two paths** get no switch.
- **What stays on when a kin is undone** can become an event of its own, which closes as undone while a third cause still holds its paths (drawn seed 3031).
- **The end of a settled spell** is reported only for the paths that had been traced on its detour: 1,290 of 4,500, at 15 probes a second.
