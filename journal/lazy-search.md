# A search whose work follows its probes

## The problem, and how we knew

On three real servers at full size, with `eec6226d`, the search and the audit took 19.6% of a server's time during the events: 275 of 1,399 CPU seconds in 95 s. They made 17% of its garbage, and held 270 MB.

| Of those 275 s | | Why |
|---|---|---|
| Listing zones, their origins and their paths | 75 | Every vantage point listed every zone in every pass, and drew for the ranks at its front, whether or not it had a probe |
| Rating and sorting ranks | 35 | Three times a second |
| Reading the routes to moved origins | 28 | At all 400 vantage points, though a narrow event lies at two |
| Ordering looks | 34 | Most candidates were read and then refused, since their routers were booked up |
| The audit's draws; its reviews | 33; 23 | It stepped through all destinations, kept a bitmap of them, and made its candidates anew at each review |
| Other work's mismatches | 17 | Each event went through all of them every 3 s |

We counted one shard of an eighth of `bad-day.yaml`. In its first 60 s a large event listed 5 to 20 candidates for each look, and made one draw for every one or two looks. Half the draws found nothing.
It passed over each of other work's mismatches some 70 times. Most classes were under 1% after 20 s, and then waited for a twentieth of the budget, while their listing went on.

**The roofline.** A look must read a route from cold memory, which takes about 2 µs, test the path in a few sets, book its router, and read the reply: about 5 µs in all. A shard's events order 15 to 30 looks and audits a second at each vantage point.
That is 3 to 6 s of those 275. This is an estimate, and we did not count the looks at full size.

## The design

- **One heap for each event and vantage point.** A miss only lowers chances, so the first rank is rated when it is wanted, and sinks if it has lost 15%. A hit raises its own key at every vantage point. All are rated only when a class has become 1.5 times as likely.
- **A zone has a lead in the heap, and no ranks,** until it comes first with a probe free. One sorting of its paths then lists two from each stratum, for all its ranks. The moved origins are one such place too.
- **Work is paid for by probes.** Each probe that is found allows four more routes to be read, and each second eight. Likelier looks cost less, and from 15% on nothing. The audit has the same allowance. So an event whose routers are booked up offers no lane, and sleeps.
- **Under 0.3% a rank gets no probes at all.** The spare ones had found about one path for each event and shard. Vantage points with few paths are exempt from this and from the allowance.
- **Origins are read at eight routes for each look at 1%,** and more for likelier ones. A vantage point at which none crosses the event's key stops after some 400 routes, and goes on at seven a second.
- **Each mismatch is read once,** into a list that all events go through with a cursor.
- **The audit skips to its next candidate** by the inverse of its shuffle, moves paths between an open and a closed set, and gathers 32 hops at once, since they share most of their paths.

## What each step gains

The first step changes no decision, and passed the gate. It was not timed alone.
`day.yaml` is [that of the bids](bids/day.yaml), in two shards. Cells give the search's CPU seconds in `eval`, and its share. The machines differed and were shared, and the later builds have others' savings too, so the seconds flatter this work, and the shares do it too little credit.

| Build | Full size, 72101 to 72103 | Full size, 72104 to 72106 | `day.yaml`, for each run |
|---|---|---|---|
| `eec6226d` | 1,853 s; 25.6% | 2,152 s; 26.4% | 5.9 s; 8.5% |
| The audit's skipping, the heap and the leads | | | 3.9 s; 6.2% |
| And mismatches found once for all events, overlaid paths picked without listing, and the audit's two sets | 950 s; 18.6% | | 2.9 s; 4.8% |
| And the floor of 0.3%, the limit on origins, and 32 hops at once | | | 3.1 s; 4.9% |
| And the allowance, and the list of mismatches | | **542 s; 12.0%** | 2.6 s; 4.4% |

The rows of `day.yaml` have 24, 9, 6, 24 and 18 seeds, so its third and fourth do not differ. It has two shards and 20 vantage points, where routers are seldom booked up. **Only the runs at full size showed the refusals.**

| | Before | After |
|---|---|---|
| Full size: events reached, of 30 | 26 | 30, half of them by each of the two builds |
| Mean `reach_s` of the 26 that both reached | 41 | 44 |
| `false_events`; `false_changed`; `false_degradations` | 0; 2; 2 | **2; 4**; 1 |
| `day.yaml`, 18 seeds: reached, of 90 | 50 | 49 |
| Paths missed; of those, at no site | 1.19%; 0.19% | 1.18%; 0.24% |
| Wrong answers | `false_unseen` 1, `false_undone` 1 | `false_unseen` 1, `wrong_places` 1 |

**The four more events are probably chance.** All four had been missed for their grouping, and any change of random numbers flips a tenth of those verdicts.
**The two false events may not be.** Each began after 50 s and had under 900 paths. Other builds of that day had 2 in 34 runs, with the same look. Their cause was not traced.
The builds in between had `wrong_places` 3 and `false_complete` 1 in 39 short days, against none in 24. The last was a black hole whose paths a peering had taken.
The build that was merged also has the two fixes below, and another change to black holes. On seeds 72101, 72103 and 72105 it reached **11 of 15 against 13**, with no wrong answer, so neither false event came again. Three misses listed other events' paths, and the peering of 72101 had a recall of 0.983, against 0.977. Over all nine runs that is 41 of 45, against 39.

New random numbers also made two stories fail, for causes that were there before: [a starved batch](bugs/batch-starved-by-writes.md), and [a refusal left on a dark route](bugs/refusal-left-on-a-dark-route.md).

## The last vantage points to finish

We meant to spend what was freed on them, and found little that more probes would mend.

- **A narrow event already has its vantage point.** At full size it gets 207 to 230 probes of 300 a second while it has a backlog, and the watch keeps its least, 59. Alone, 80 to 87% of the rest are first samples. "Under half" counted only the probes on paths that had moved, and a shift moves about half of the origins that must be asked.
- **The stalls are of grouping.** Of the four misses in 30, two had listed another event's paths. The peering that stalled at 0.977 lacked 1,577 paths that another event reported, and 6 at no site. The shift that stalled at 0.981 lacked 3,755 and 172.
- **Some paths at no site cannot be found.** A de-peering lacked 846 to one origin, whose stale imports had the detour already.
- [A patch](lazy-search/likeliest-first.patch) has two parts of [the bids](bids.md): the hops around the sites give way, and an origin's first mismatch is traced first. It compiles, and there was no time to measure it.
- **A rehash became an event of its own** when a roll call showed it plainly. [That is fixed](bugs/rehash-founds-an-event.md).

## Wrong guesses

- **That listing on demand would be enough.** It only halved the cost at full size. Looks were then the largest part, since about five candidates were read for each that went.
- **That an empty draw should count against its zone.** We did not build it: the one vantage point that has the paths would have been outvoted by 24 that have none.

## What is left

The profile is flat. Of the 542 s, ordering looks has 97, listing 102, mismatches 57, the audit's reviews 54 and its draws 49, keeping the order 45, the sweep 26 and the hops around the sites 17. Nearly all of it waits for memory, at about 0.3 µs for each dependent read.

- **Fewer looks would save most.** Two in five go to the other hops of the sites' ASes, at a fixed chance of 5%, and what they find through triage has never been counted.
- **An event of a few hundred paths searches as hard as one of a million,** and a bad day has a dozen of those.
- The audit still gathers every candidate, to count them.
- With these random numbers `TestAChangeHasItsFateThoughTheTestOfABalancerIsHeldUp` had a `false_unseen`: the link `e3` closed as `repair_unseen` 11.5 s after its repair. [That is fixed](bugs/proof-behind-the-looks.md).
