# Where the queue lost paths

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem, and how we knew

[The queue](one-queue.md) at `c4a974d` reached 175 of 290 occurrences, on the 40 drawn seeds 3003 to 3159 of 30 vantage points. 82 misses had a recall under 0.99.
For each we asked the model what it made of the missing paths at 120 s, and took the commonest answer. Three had no such paths left by then.

| Most of the missing paths were | Misses |
|---|---|
| Reported by another event | 23 |
| At no switch, and no probe had shown them | 19 |
| Listed under the bar, and not yet probed | 18 |
| At no switch, though a probe had shown them | 9 |
| Moved by a switch, but in no event or not yet in its ledger | 6 |
| Probed and read as staying, or never traced on their old route | 4 |

This page is about the second, third and fourth rows. To see where the probes went, we logged every order with its source and reply, beside the truth ([the hooks](recall/hooks.patch), for `c7cd347`).

## What we changed

Each was found on the occurrences named, and checked on the same ones. The model and the grouping changed meanwhile, so none is a gain alone on unseen seeds.

| Loss | Cause | Change | Before; after |
|---|---|---|---|
| A shift at one vantage point | Of 2,500 probes in 90 s, 720 went to the paths in doubt. Traces took 830, and other hunts' guesses much of the rest | Looks at known doubt have their own lane. If they need over 4 s, the vantage point is *short* and the rest gives way. No origin is asked twice while its first reply is on its way to the pool | 3047 `e3`: 0.86; reached in 98 s. 3051 `e1`: 0.87; 96 s |
| A new peering | 1,174 of 2,300 looks went to "one path of each way", since the group of slight ways had no count. Paths at 0.2 and at 0.002 shared a record | That group is left out. A class weighs as much as the errors that the model expects in it, reported or not, which replaces a source | 3067 `e5`: 0.78; 0.95. 3155 `e1`: 0.91; 0.94. 3123 `e1` fell from 0.98 to 0.90 |
| One exit's few paths on a busy link | A hop that had answered anyone counted as in place, and further looks took its paths at random | A hop is asked once for each branch of the tree below it | 3055 `e5`: 0.987; reached in 30 s |
| A link's other direction | All 16 shards asked the same thousand hops, in each of five eras. A shard that lacked the link did not know its routers | Shards share which hops have answered, and know a router by the hops after it | 3011 `e3`: 0.983; reached in 32 s |
| Traced moves with no switch | The search's own stays turned the suspect off within seconds, and later moves were blamed on nothing | A link that never ranked high is also weighed against a share of 1%, at the lowest rank. Two moves like a kin's turn a switch on | 3067 `e6`: 0.978; reached in 25 s. 3075 `e4`: 0.971; 0.976 |
| Wrong reports at 300 probes a second | A path found in place at one switch stayed inferred at the next, and was not asked again. Verifying got 160 of 23,000 probes | Such a path is in doubt. Any source is decisive if its record says so | Not measured alone |
| A moved origin's paths from elsewhere | They were asked at their last router, though most rejoin before it at the same length. A class mixed both address families | They are asked in the middle, in each family, which replaces a source | Not measured alone |

**The roofline.** A probe gives one bit, and a shift or black hole hits each origin by its own coin. So a vantage point must ask every origin on the link but the smallest:
about 2,000 for 24,000 paths, or 62 s at the 32 probes a second that the watch's turns leave of 36. 3051 `e1` is of that size, was shown at 8 s, and was reached at 96 s at best. At `dc1bad1` it stands at 0.98, since a second event takes the probes from 87 s on, and 3047 `e3` takes 108 s.
With all 30,000 paths behind routers that answer 6 probes a second, 3087 `e2` was at 0.78 after some 100 s.

## On the tuning seeds

The first 20 seeds, 144 occurrences. **These are the seeds that we studied, and the second column has every other change of the planner too.** No run of 60 vantage points was scored for this page.

| | `c4a974d` | `c7cd347` |
|---|---|---|
| Reached | 56.2% | 63.2%; the difference lies between 2.8 and 11.6 points |
| Misses with a recall under 0.99; lapses | 45; 8 | 38; 12 |
| Median `reach_s` | 71 | 58 |
| Prefix shifts, of 24; black holes, of 9; new peerings, of 4 | 7; 5; 2 | 10; 5; 2 |
| Mean `verified_120` | 0.65 | 0.62 |
| Reached, and vouching for 0.99; `false_complete` | 4; 0 | 4; 0 |

A build between them, `91e5229`, had the first four changes above, and half of the fifth. It reached 79 of 122 occurrences and `c7cd347` 77, **so the rest shows no gain.**
Slight switches on busy links may add lapses, by taking a later event's paths. Several of the named wins did not hold in these runs: 3011 `e3` and 3051 `e1` were missed again, and 3067 `e5` stood at 0.89.

## What failed, and wrong guesses

- **We expected late detection to cost much.** Of the events under 1,500 paths, nine in ten gave their first sign within 34 s, and hardly any was missed for that alone in the first runs. The watch was left as it is.
- **Branches first outbid the unheard hops,** because their weights were multiplied up twice. An AS has thirty times more branches than hops, and each kind hid about as many misses. The priors now say so.
- **"While short, trace only what promises much."** 34 replies on the IPv6 side of 3027 `e5` were each too slight, and that side never got a switch. Mismatches at one hop now add up.
- **"Decisive means proven."** A source that got no look could earn no record, so a new peering's sweep, which found 3%, starved the siblings of paths that had moved. A high prior now counts too.
- **A fixed least chance for moved origins** took a sixth of all probes in a run with 600 of them. It now falls with their number.
- **Starving a young hunt of traces.** With a dozen moves the blame passes from link to link of a zone, and the story of a new peering failed on 5 seeds of 24, where it had on 1.
  A higher prior for the cone gave 3, and with no vantage point short before 10 s, 1. With traces decisive until there are 24 moves it was none, but those cost 3051 `e1` 630 probes.
- **Asking all of a zone's hops by turns,** so that the blamed link would not be the only one to gather stays. 3047 `e3` fell from 0.998 to 0.78.
- **Scenarios with six narrow events at once,** to save runs. They land on the same vantage points, and then measure the grouping.

## The audit

With 300 probes a second it sent 80,000 checks in 90 s, and four of six events still vouched for under 0.3. The cheapest audits were redone at each doubling of age while others had no look,
and one vantage point with none is enough. Now those that pass wait for the rest, related kins share their checks, and a change inside an AS keeps its looks and leaves out the paths that never pass it.

At 36 probes a second, 3027 `e1` has 12,000 paths and some 8,000 candidates at each vantage point. Vouching for 99% takes 6% of those at two probes each, or half a minute of every budget, for one of six events.
So the aim of 60% is out of reach there. Sampling all audits equally thinly would lift most claims to about 0.9. We did not, since the audit cannot see a path that is reported by the wrong event, and those claims would sometimes be false.

## What is left

- **A hunt's last looks.** They are single paths, so any newer hunt outbids them, though together they decide the event. [A patch](recall/finish.patch) values them so, and traces less while short.
  It reached 3051 `e1` in 94 s and 3047 `e3` in 115. It was tried on nothing else.
- **Late detection.** A failed link of 900 paths, 3035 `e6`, gave its first sign after 8 s in one run and after over 100 s in two. A fifth of 36 probes a second is thin for such events.
- **A hop that varies for other paths** keeps every zone of equal length that has it from being blamed, unless its link is emptied, as in 3015 `e6`.
- **Classes in the model.** Most of a new peering's missing paths have a prefix of their own group that was seen to move. The model knows only origins, and takes a divided one path by path.
- **One or two paths at a link** make no suspect. In an event of 600 paths, six such are enough.
- **Black holes.** One in a hidden tunnel has no common link. Where routers answer 6 probes a second, the search's own traces go dark and make switches.
- **A hash far upstream, in a flap of 48 s,** is found too late.
