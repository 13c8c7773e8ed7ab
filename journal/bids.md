# Letting the search bid for probes

**This is not in the product.** [The patch](bids/bids.patch) halves the paths that an event lacks at no site, and reached 93 of 140 events against 81. But it gave more wrong answers, and one story fails with it.

## The problem, and how we knew

On real servers a wide new peering had stopped at 73% of its paths, on seed 67013 of `bad-day.yaml`. **`eval` does not repeat that:** it reached all five events of that seed, the peering in 30 s. Its cause is still unknown.

So we labelled the missed paths of smaller bad days, by whether their destination was reported from other vantage points, and whether they had been probed.
[`day.yaml`](bids/day.yaml) has 20 vantage points and runs in two shards. A *short day* is the same with its repairs after 75 s.

Most paths that a peering lacked were at no site, had never been probed, and led to a destination that it reported from 15 or more of the 20. They were candidates already. But the search had no probes:

| In one shard's first 45 s of a peering, on three short days | |
|---|---|
| Checks of candidates, for each vantage point and second | 0.4 to 3.6 |
| Of those that led to a moved origin, the share that differed | 11 to 62% |
| Traces of those that differed, in all; waiting | 39 to 94; up to 110 |
| Samples at one site of 316,000 paths; those that had moved | 7,700; 420 |

While any site presses, its samples took nearly all the budget, however little the last were worth. The search had a fixed weight, or a trickle.

## The patch

- **Checks of candidates and their traces join [the queue of samples](one-sample-each.md)** at a vantage point that is pressed. A path at no site is taken to lead to eight, since its origin's others follow. A check's cost includes the trace that it may need. They keep their old lanes too.
- **A rank bids only the part of its chance above 3%,** and nothing under 5%. Stale imports give any rank that much, and each costs a trace.
- **An origin's first mismatch is traced before any origin's second.** Its site may spare the others.
- **The hops around the sites give way.** Their ranks had a fixed chance of 10% and 5%, and a hundred sites have thousands of them. Once the rest of the search had probes, they took most: 745 checks for five hits, while the moved origins' rank had ten. Their chance now halves after 32 checks at a vantage point.

## What it gains

One run of each seed. *At no site* is the mean share of an event's paths that it lacked for that reason, counting at most 5% for each event.

| `day.yaml` | Seeds | Reached | At no site | Mean `reach_s`, with 130 for a miss | Sum of `unmoved_peak_paths` |
|---|---|---|---|---|---|
| Before | 73001 to 73016 | 46 of 80 | 0.24% | 79 | 6,997 |
| All but the rule on stale imports | | 48 | 0.11% | 76 | 6,798 |
| All | | 55 | 0.15% | 70 | **17,626** |
| Before | 74001 to 74012 | 35 of 60 | 0.14% | 74 | 6,083 |
| All | | 38 | 0.07% | 72 | **11,734** |

The last build was the better of two on the first seeds, so only the second seeds judge it. Three more events of 60 may be chance. One run in each set has over 8,000 of the sum, and the medians fell.
On the second seeds it had one each of `false_complete`, `false_undone` and `wrong_places` against none, and no `false_changed` against two. It took 769 CPU seconds against 721.
On eleven short days that were chosen for their losses, the middle build reached **28 of 55 against 30**. It halved the paths at no site, but the sites lacked more: 0.62% against 0.43%. That prompted the rule on stale imports.
The first, third and fourth changes were not measured one by one. On seven short days, with [far sites](#what-failed), bids and first mismatches took the paths at no site from 0.40% to 0.32%, and the fourth change to 0.21%.

`bad-day.yaml` ran at full size on seed 67013. Cells give `reach_s`, or else recall and precision. The first build is older, and lacks other changes too. The machine was several times overloaded.

| | `3eb25180` | Far sites, and all but the rule on stale imports | All but that rule | All |
|---|---|---|---|---|
| `link` | 3 | 3 | 3 | 3 |
| `depeer` | 81 | 11.5 | 11.5 | 31.5 |
| `shift` | 74.5 | 105.5 | 81.5 | 51.5 |
| `peering` | 30 | 54 | **0.999, 0.962** | 55 |
| `hole` | 36.5 | 35.5 | 37 | 31 |
| `false_events`; `false_changed` | 0; 0 | 0; 0 | 0; **1** | **1; 9** |
| `unmoved_peak_paths` | 37,417 | 6,564 | 4,875 | **89,796** |
| Most probes a second at one router | 3,229 | 3,626 | 3,626 | 3,655 |
| CPU seconds | 2,647 | 2,088 | 1,926 | 1,915 |

In the last run the peering reported 89,880 paths that never changed, at one time or another. Grouping decides most of these times, and differs from run to run. The peering that was missed had a wide site beyond the black hole's router. It took 35,000 of the hole's paths, and still inferred 3,100 after they were parted.

## Why it is not in

- Whether bids cause the wrong answers is not known. One guess is that they find more sites at busy hops, and that each is a chance to infer a large origin wrongly.
- `TestFlowsThatAreRehashedBetweenTheOtherWaysAreFound` fails on one seed: the rehash becomes an event of its own. That was not traced. The other tests of the planner and of `eval` pass.

## What failed

- **[Far sites](bids/far-sites.patch).** A new link's sites lie at the first hop that each path left. For a wide peering those are a hundred busy hops, of which under 1% move. The patch takes the last hop that most vantage points have left.
  On two seeds of [`wide.yaml`](bids/wide.yaml), with seven shards, it saved 27% of the CPU, and reached in 42 and 94 s against 42 and 62. On seven short days it reached 22 against 20.
  But `unmoved_peak_paths` rose from 1,920 to 7,066, and at full size the peering reported 12,091 paths that never changed, against 694. A far hop is shared by vantage points that did not move. Where the new route is shorter and its destination silent, no check there is answered.
- **[A second sample](bids/second-sample.patch)** before a large origin is reported on one, or on other sites' alone. It was meant to mend that. The sum on seven other short days went from 16,180 to 15,948, with one outlier.

## Wrong guesses

- **That wide shifts stall by themselves.** Alone, with 100 vantage points, seven of seven were reached within 40 s. So were five of five wide peerings with 160.
- **That a narrow shift is starved.** Four of four were reached in 72 to 79 s, and bids changed that by 2 s at most.

## What is left

- **Paths that two events have moved** are the largest loss of the search: the main cause in 9 of 80 events. The earlier event only infers them, so their stored routes are out of date, and the later one's search passes them over. Nearly all lead to destinations that it reports from elsewhere.
- **A narrow peering** is limited by its samples. In [`narrow.yaml`](bids/narrow.yaml) 1 of 10 was reached before, and none with bids and far sites, though the sites lacked 2.0% against 2.5%. Its 20 vantage points give poor classes. In one run with 50 vantage points its largest sites were found 20 to 55 s late.
- **`Set.DistrustStays` takes an implied site for one that never had stays,** since it had no roll call, and then forgets the stays of all the event's sites. One false sign of an undo seems to have cost a peering all its stays that way. That was read from its counts, and not proved.
- **Drawn scenarios at full size were not run.**
