# One queue: what to probe next

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem, and how we knew

The planner reached about 60% of drawn events, and hardly any new peering. Four times the budget reached no more. Most missed paths had never been candidates,
since roll calls, the survey and the nearby search stayed near the sites that they had named, and stopped by the clock.
So triage, those three, the sites' sampling and the panel were replaced by [one ranked queue](../docs/planner.md#the-search), on [the model](switches.md).

## What we chose, and why

**Sources with records, in place of rules for each kind of event.** Nobody tells the planner what has happened. Seventeen sources each list some paths that the model may
have wrong, and each starts from a fixed chance. Its replies in this one hunt then raise or end it. A depeering lives on origins, a failed router on ports, a hash on further
looks at one class. No code asks which it is, beyond four traits of the zones: they end dark, end short, keep their ASes, or cross a border that no stored route had.

**A look is worth a share of the change.** The score asks for 99% of each event, so a path of a small one is worth more. Kins that began together in one AS count as one
change for this alone. Without that, the IPv6 side of a large event looked like a small one, and outbid the rest of it.

**Each shard keeps its own records.** Shards tell each other only sizes and origins. Pooled records would stop a barren source sooner, for more traffic. We did not build that.
A source's prior fades three times as fast beyond the switches instead.

**Eras, in place of rechecks.** A hunt forgets what it has asked at 4, 10, 20 and 33 s. Stays from before are then one more source, with a record of its own.

**Only the evidence flips a switch, so the queue must bring it.** About one check a second for each kin does, with bursts once the model says that evidence is gathering.

## How it was tuned

The model, the listing and the grouping changed between all of these builds, so **no row is the queue's gain alone.** Each has its own few seeds of 30 vantage points,
beside the planner before it on the same seeds. One event in nine changes sides by chance.

| Build | What the queue had gained | Seeds | Reached: before; then | `verified_120`: before; then |
|---|---|---|---|---|
| `10bfdc1` | The first whole version | 2003, 2007, 2011 | 7; 6 of 22 | 0.55; 0.38 |
| `4e695a8` | Sizes shared between shards; the watch lends its share; lower priors for far hops | 2019, 2039, 2063, 2075, 2079 | 17; 11 of 36 | 0.53; 0.47 |
| `955dd7f` | Origins shared between shards; barren sources stop sooner | 2051, 2055 | 7; 10 of 16 | 0.27; 0.32 |
| `9caf06c` | Slight hunts count for less; a surprising stay is asked again | 2039, 2043, 2075, 2083, 2095 | 16; 22 of 32 | 0.56; 0.60 |
| `f07994d` | A path is asked at each of its switches; a hunt's fruitless looks are bounded | 2039, 2075, 2079, 2083, 2095 | 16; 21 of 34 | 0.53; 0.58 |
| `7bb2e14` | A blind sweep is divided and pressed | 2007, 2027, 2067, 2071, 2091 | 27; 22 of 34 | 0.72; 0.71 |
| just before `0cb8692` | A small link's other origins; thinly shared hops | 2007, 2027, 2071, 2091 | 21; 21 of 28 | 0.68; 0.76 |
| just after it | A returned path is traced | 2043, 2075, 2083, 2091 | 15; 20 of 26 | 0.56; 0.61 |

Most of the second row's misses had been found by the model, and were lost in grouping. In those five runs, this share of each source's looks disagreed with what the hunt reported.
Beyond the switches that includes stale imports and other events' paths.

| Source, at vantage points that had met the change | First look at a group | Further looks |
|---|---|---|
| In doubt | 27% | 18% |
| Inferred | 23% | 6% |
| The class has moved from this vantage point | 12% | 6% |
| One for each way through a switch's AS | 5% | |
| Through a hop of a zone | 1.9% | 0.7% |
| Other ports of a switch's routers | 1.8% | 1.0% |
| The origin has moved from elsewhere | 0.9% | 0.6% |
| Routers where paths turned | 0.8% | 0.2% |
| Any other hop of the ASes | 0.4% | |
| Any other class, after a new link | 0.2% | |

One lone new peering of 9,660 paths with 60 vantage points (`e1` of seed 2002) was reached in 96.5 s, with 90% verified. No other run of that shape came to its end.

## What each part gains alone

Twelve lone events of 30 vantage points, taken from among the earlier planner's misses, at `0cb8692`. A part was left out by setting its sources' priors to zero.
They are `e1` of seeds 2011, 2035 and 2083; `e2` of 2019 and 2079; `e3` of 2051 and 2063; `e4` of 2075 and 2079; and `e5` of 2055, 2083 and 2087.

| Left out | Reached | Median `reach_s` | What changed |
|---|---|---|---|
| Nothing | 10 | 39 | The peering lost its switches in the model, and a black hole took 128 s |
| Zones, ports, turns and ways | 10 | 41.5 | A depeering took 112 s in place of 47, and a new link 51 in place of 114 |
| The three sources by origin | 8 | 41 | The new link stopped at 40%, and a shift took 131 s |
| Ways through a switch, early stays, and all four blind sweeps | 11 | 37 | The black hole took 102 s |
| The watch's loan | 10 | 45.5 | The shift stopped at 82%, the black hole at 94%, and the peering was reached |

**So few events show no part's worth beyond chance.** With one event in a quiet network, the watch and the follow-up of each zone find most of what the other sources do.
The two stories in `queue_test.go` that need the zones' surroundings and the sweeps fail without them on four seeds of four.
The fourth row hints that where one vantage point must ask every class, all other looks cost too much. Asking early stays only once there gained nothing on three such events, and was dropped.

## What failed, and wrong guesses

- **The first version never stopped.** It spent 23 of 36 probes a second at every vantage point before any event, on changes of six paths. A chance that falls as 1/n stays worth a probe for ever beside a hop of 10,000 paths.
  Now the prior falls as 1/n², a group counts for no more than its hunt's size, and a hunt has an allowance of fruitless looks.
- **Searching makes its own news.** The small links of an AS are often in stale imports alone. Looks there found them, they became switches, and each got a hunt: 46 kins in a run with one event. Stale imports also kept every record at 0.5%.
  Now a move counts by how like the hunt's its reply is, less a rate of noise, and a lone import on a spare link is not traced.
- **One look for each of the listing's groups.** The groups form anew as chances change, so a black hole got 780 such looks and 37 by class. Looks are now counted by way.
- **Triage at the busiest vantage point.** The watch kept meeting moved paths at TTLs that the model could not read yet, and each was sifted and traced: half of the budget where every probe counts. A path that a hunt lists is no news.
- **"A path that has stayed is settled."** With a hash it may stay at one switch and leave at the next. Those were 1.6% of a failed router's paths, and the event was lost.
- **A new link from the shard's own routes.** With two vantage points to a shard, most detours look new. A border must now be new in most of the moves.
- **Dividing a new peering's blind sweep among the shards** moved recall on four lone peerings from 0.946, 0.920, 0.966 and 0.988 to 0.985, 0.883, 0.916 and 0.997. That shows nothing either way.
- **"A change of one or two origins is churn."** To save work such a hunt looked at no other origin. A failed link with a few origins then stayed at 19% of its paths, and its audit vouched for 99%. It now looks at its links, and audits them if they are small.
- **An audit that took the model's word.** A path that had been traced onto the detour, and was not reported, counted as in place. It is now compared with its route from before the change.

## Cost

One shard of full size: 25 vantage points, 80 s, with a link of 184,000 paths failing at 40 s, on a loaded machine. The search took 16.5 CPU seconds, and 7.3 after these, which were not taken apart.
Sixteen such shards would need 1.5 cores. Looking at a narrow hunt's links again brought it back to 10, or 2 cores, with the queue told that it was one shard of sixteen, and to 14 without that.
That event stood between 96.6 and 98.6% after 40 s in all four runs, with the cap on a router cut to 60 a second. No run with all 400 vantage points was made for this.

- A hunt of one or two origins, as nearly all of the daily churn is, looks only at those.
- Hops too slight for a look are not listed. A source lists at most 20 s of the budget's worth of paths.
- The detour that says who will answer is predicted once for three hops, and not for each probe.
- A vantage point's part in a hunt sleeps until something changes.

## Where the rest is lost

- **One vantage point with every class in doubt.** A black hole or shift there takes about 2,400 looks, of some 3,400 that two minutes give at 36 a second. Those end between 95 and 135 s, so chance decides.
- **New peerings at 36 a second.** One of some thirty runs was reached. Most stop at 88 to 99%: half of the looks go on second paths of classes that have moved, and the blind sweep gets the rest.
- **Lapses and grouping.** Many misses had 99% at 120 s, and fell out later for a few seconds, or were merged with another event.
- **A hash far from the cause,** on a few paths of a busy hop, and a change among silent hops.
- **The audit vouches for 99% of about one in ten of the events that are reached,** against a target of six. Candidates outnumber the reported paths some twenty times, the busiest vantage point's thin sample sets the bound, and each new candidate counts as unknown until it is drawn.
  A bound by strata, or one that counts the search's own looks at whole classes, might do better. We tried neither.
