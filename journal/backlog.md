# A backlog of samples

## The problem

A narrow event at full size leaves one vantage point with 30,000 to 55,000 groups, and 240 probes a second beside the watch. Counting its orders by the code that made them showed that under half were samples.
These are probes a second at the busiest vantage point of `bad-day.yaml --only`, 40 to 100 s into the event.

| Work | `peering`, 62001 | `shift`, 62006 | `depeer`, 62001 |
|---|---|---|---|
| Samples | 70–85 | 90–105 | 15–35 |
| Bursts that test a swap | 2–3 | 15–20 | 5–70 |
| Stays asked again | 20–40 | 25 | 15–40 |
| Verifying, since impure classes looked like a hash | 40–50 | 1–2 | 20–50 |
| Surveys, of background changes too | 15–20 | 15–20 | 5–30 |

## What was done

One notion covers it. A vantage point has a backlog while a pressing site has more groups there than 10 s of its budget. The watch keeps its fifth.

- **Swaps.** A check that shows another hop proves nothing until a burst of ten has ruled out a balancer. Where samples must be aimed beyond the branch, nearly each shows a swap of its own. Those tests now wait for the backlog's end. A site's first 16 do not, nor one that 32 paths wait for, since a balancer shows few swaps and each often.
- **Trickles.** Rechecks, hurried looks, surveys and routine work get 3% each. An incident's first 20 s are spared, and so are its calm looks for returns.
- **Worth.** Lanes had equal weights, so a site with a tenth of the errors took as many samples as the worst. A lane's weight fell with the cube of its samples' worth beside the best, until [one queue](one-sample-each.md) replaced that.
- **Blocked picks** go to the back, and a sample whose deepest site's router is busy is asked at its own.
- **A starved site** is assessed when its picks run out, even if younger events have taken the planner's slice.
- **A second TTL.** Where the new route begins with a silent hop, a check's second try was the site's own TTL, which cannot answer a moved path. 15% of samples told nothing.
- **Stray sites.** A core hop that only one source's paths leave gathered 45,000 stays from all other vantage points, and one stale import made each count as a witness against its destination. A stay now speaks only where more than one in fifty move.

## What it gains

One run each of `bad-day.yaml --only` at full size, with [pooled classes](pooled-classes.md). Cells give `reach_s`, or else recall and precision at 120 s. The builds differ a little from row to row.
None has [the ties by evidence](one-cause.md) unless it says so. The figures before are of the same decisions as 0.4.0's.

| Event | Seed | Before | After | `false_events` | `false_changed` |
|---|---|---|---|---|---|
| `peering` | 62001 | 0.889, 0.972 | 75.5 s | 4 → **7** | 62 → **71** |
| `peering` | 62002 | 0.799, 0.975 | 52.5 s | 1 → 1 | 0 → 0 |
| `peering` | 62006 | 0.650, 0.933 | 0.985, 0.996 | ? → 0 | ? → 0 |
| `shift` | 62006 | 0.965, 0.998 | 0.984, **0.970** | 0 → **3** | 0 → **24** |
| `depeer` | 62001 | 0.973, 0.985 | 0.981, 0.999, and one `false_undone` | 4 → 3 | 8 → **34** |
| `peering` | 64001, unseen | | 96 s | 2 | 1 |
| `shift` | 64002, unseen | | 120.5 s | 2 | 150 |
| `hole`, with the ties | 64003, unseen | | 62.5 s | 0 | 0 |
| `peering`, with the ties | 64004, unseen | | 39 s | 1 | 0 |

In the four pairs that have both, `max_probes_per_router` went from 3,192 to 2,886, **from 1,899 to 3,744**, from 2,349 to 2,418, and from 14,058 to 12,107. `detect_s` went from 9, 16.5, 13 and 5 to 10, 17.5, 11.5 and 4.5.

**The guard on wrong answers is not shown to hold at full size.** Those that were read are sites in a core AS with per-packet balancers, which come and go from run to run before this change too. In `shift` 62006 one was merged into the true event.
That run deferred every test of a swap, and slowed the bursts that relearn a lost way. Both could delay learning a balancer, so a site's first 16 tests now go at once and those bursts are not slowed. The run was not repeated.

On 19 paired small seeds (61003 to 61075), 94 of 126 events were reached against 93, which is no difference. Median `detect_s` was 10.0 against 10.75, and the mean of `max_probes_per_router` 264 against 267.
`wrong_current` was 6 against 2 and `false_unseen` 4 against 9. A build that differed in one share gave 2 and 4, so such counts are mostly chance.

### Each change by itself

These runs are cut down to 16 vantage points in one shard, with the pooled sorting of all 400. That takes a minute and not twenty, and has no false events, so it flatters. [labels.patch](backlog/labels.patch) has that, the count of orders by their code, and the labels of missed paths.

| `peering` | 62001 | 62002 | 62004 | 62006 |
|---|---|---|---|---|
| Before | 0.949, 0.993 | 0.986, 0.994 | 0.961, 0.997 | 0.490, 0.931 |
| Pooled classes | 0.946, 1 | 0.984, 1 | 0.967, 0.997 | 0.574, 0.940 |
| With swaps, trickles, blocked picks and starved sites | 0.959, 1 | 111.5 s | 0.974, 0.998 | 0.819, 0.994 |
| And cones | 98 s | 60.5 s | 104.5 s | 0.976, 0.992 |
| And worth, and fewer hurried looks | 94 s | | 97 s | 0.981, 0.991 |
| Pooled classes and cones alone | 112 s | | | 0.656, 0.980 |
| Those with swaps alone | 108.5 s | | | 0.916, 0.975 |
| With trickles alone | 98 s | | | 0.868, 0.991 |
| With blocked picks and starved sites alone | 112 s | | | 0.901, 0.987 |
| With worth alone | 104 s | | | 0.635, 0.976 |

Classes mend precision, cones halve the samples, and the backlog matters most where a router rations its replies. The rule for starved sites was not measured apart, since one shard with few events has time enough.
The second TTL cut the samples that told nothing from 15% to 3%. At 60 s of `shift` 62006, stray witnesses had cost 11,000 of 22,000 missed paths.

## What went wrong on the way

- The first version never deferred a swap at the site's own TTL. Where the site lies beyond the branch, those are the many, and took 50 probes a second.
- Rechecks and calm looks shared one trickle, and rechecks ask first. Small seeds then had 6 late closings against 2. That may have been chance: after the mend it was 8 against 8, on more seeds.
- A test at 20 probes a second began to fail by a late closing, with no backlog near it. Forty looks had queued up, and each that found its path back queued a trace behind them. One trace now goes ahead. The closing still takes 37 s there, because a younger event's looks take the older one's share.

## What is left

The one-sided samples, the restart, the stray site and the new leader have [since been mended](one-sample-each.md).

- **Duplicates.** At 120 s another event reported 15,800 of the 21,400 paths that the largest lacked in `depeer` 62001, and 4,900 of 5,400 in `hole` 62002.
- **A peering is shown only after 6 to 26 s**, and nothing is sampled until then.
- **Behind a silent new hop, a sample of a likely path is one-sided**, so it is not fair, and such groups can stall just under the bar. The story of the backlog fails so on 1 seed of 12. [Asking those at the site's own TTL](backlog/own-ttl-when-likely.patch) passes all 12, and took a cut-down `peering` 62006 from 0.977 to 0.983. It has not run at full size.
- **A black hole's sample** takes two probes on average.
- **A restart forgets all stays**, also those from after routers had converged.
- **A stray wide site** of 18 million paths is sampled at every vantage point, and assessing it took about 45% of a run's time.
- **A new leader's first sites** may be gathered before the pooled sorting comes, and keep the shard's own classes.
