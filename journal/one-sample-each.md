# One queue, and one sample for each origin

## The problem

With [pooled classes](pooled-classes.md) and [the backlog's trickles](backlog.md), a shift, a peering or a black hole at one to three vantage points still took 100 to 125 s, or was missed.
Its missed paths were nearly all of origins with no sample yet. Yet the vantage points had sent more samples than there are origins.

Each sample was labelled by the witness that it had when its result came, and each order by the code that made it. That showed five causes.

| Cause | Sign | Change |
|---|---|---|
| An origin was sampled again while its first sample was under way. Picks are made every 150 ms and a result takes 600, and each site picked for itself | Under half of the samples were an origin's first | An event awaits the first sample of an origin, at all its sites |
| A group was ranked by its own paths, though its sample speaks for its origin | | An unsampled origin is one candidate, with the worth of all its groups |
| Lanes competed by fixed weights, and a bad day has dozens | 62 to 137 samples a second, of 240 probes | One queue for each vantage point, by worth for each probe. While that is high it has twelve times the weight of all other lanes |
| A stray event of 20 paths had samples worth more, as a share of itself, than any of a large one's | 60 unreadable samples a second | Worth is a share of the event and 5,000 paths more, and counts how many samples tell |
| Two sites on one route each sampled the paths that the other already reported | Half of the late samples only confirmed a move | Such paths are not missing |

Three more were mended with them.

- **A restart forgot all stays.** In a backlog, a stay from while routers converged is found out 10 to 20 s later, and most samples are by then good. The model now keeps its samples, and forgets only the stays up to 3 s after the last that was refuted. One site's restart also used to wipe the stays of all the event's sites.
- **A stray wide site** had 145 moves in 74,000 samples, and still pressed at every vantage point, since a chance of 0.002 on millions of paths is a large error. Where no more have moved than stale imports explain, a chance of under twice that rate now counts for nothing.
- **A new leader's first sites** are grouped again when the pooled classes come, and their samples are counted anew.

A sample of a likely path behind a silent new hop is now asked at the site's own TTL, so that it is fair. A black hole is sampled at a destination that answers, if its group has one, which saves a third probe.

## What it gains

One run each of `bad-day.yaml`. Cells give `reach_s`, or else recall and precision at 120 s. Cut-down runs keep the 16 or 30 busiest and other vantage points, with the classes of all 400.

| Run | Before | Origins, queue and small events | And restarts, and the queue's weight | And sites on one route |
|---|---|---|---|---|
| `--only shift`, 65001, cut down | 102 s | 50 s | | |
| `--only shift`, 62006, cut down | | 80 s | | |
| `--only peering`, 65002, cut down | 92 s | 88.5 s | | |
| `--only peering`, 62006, cut down | | 0.970, 0.997 | 0.977, 0.998 | **0.985**, 0.997 |
| `shift` among all five, 65001, cut down | 0.988, 0.985 | 63 s | 67.5 s | |
| `hole` among all five, 65001, cut down | 116 s | 95 s | 103.5 s | |
| `hole` among all five, 65001, full size | 125 s | 113 s | | 88 s |
| `shift` among all five, 65001, full size | 99 s | 0.991, **0.752** | | 0.994, **0.854** |

In the last row the shift was merged with another change of 400 destinations, as happens in some runs before this work too. The last full-size run also had [the cap](hop-cap.md#holding-events-to-it), two false events and four `false_changed`.
The peering of 62006 is still missed. It has 250,000 paths at one vantage point, is first reported after 18 s, and got 16,800 samples. Half of what it lacks had a chance of 0.02 to 0.5 by the regression, and a seventh lay in impure groups.

With all of it, and with the ranks of candidates, seed 62002 at full size reached its shift in 69.5 s against 107.5, with no wrong answer. **Its peering is still missed**, at 0.984 against 0.980.
That has 80,000 paths at one vantage point behind a silent new hop. Of the 1,292 missed, 563 had no witness and a chance under 0.02, and 197 gave their own probes no usable reply.

On 13 paired small seeds (61003 to 61055), 55 of 84 events were reached against 57, with 14 changing sides. The five that were read were lost to the search for sites or to grouping. `found_120` was 0.959 against 0.936, and `unmoved_peak_paths` 9,300 against 18,000.
`false_unseen` was **6 against 3**. That build had no floor under the queue's weight.
With that floor, and with the other changes of the same days, it was 62 of 90 against 58 on 14 seeds. `false_unseen` was **5 against 3**, `false_degradations` **3 against 1** and duplicates **60 against 44**. Whose those are is not known.

### Each change by itself

`--only shift` on 65001, cut down, with one change taken out of the whole. One run each, so the tail is mostly chance.

| Without | `reach_s` | `reach95_s` |
|---|---|---|
| Nothing | 43 | 29.5 |
| Awaiting an origin's first sample | 73.5 | 35.5 |
| An origin's worth as a whole | Missed at 0.9898, with a duplicate | 30.5 |
| The allowance for small events, and the yield | 46.5 | 30.5 |
| The rule for sites on one route | 47.5 | 29.5 |
| The queue's weight | **36.5** | 31 |

A lone event has few other lanes, so the weight gains nothing there. On the bad day at full size, the shift's vantage point sent 161 samples a second from 20 to 40 s, against 79 with a fixed weight and no cap.
Keeping late stays, and sampling a black hole at destinations that answer, were not measured apart.

## The bound

A shift and a black hole choose origins by a coin, so one probe can settle at most one origin. From the simulator's truth, these moved origins hold 98% of the paths, and as many that stayed must be asked to find them.
A silent sample takes two probes. The times are at 240 probes a second, from when routers have converged and the site is known.

| Event | Seed | Origins | Vantage points | Least time |
|---|---|---|---|---|
| `shift` | 65001 | 6,445 | 2.0 | 27 s |
| `shift` | 62002 | 6,766 | 1.8 | 31 s |
| `shift` | 62003 | 6,488 | 2.0 | 27 s |
| `hole` | 65001 | 3,518 | 1.1 | 40 s |

A peering has no such bound, since a better regression needs fewer samples. [A replay](pooled-classes.md#cones) of ours needed 5,400 to 11,400, or 23 to 48 s.

## Not built

- **Every kind of work in the queue.** Surveys, audits and traces have no estimate of what a probe adds, so they keep their shares. Samples go before them only while one is expected to put right over a sixteenth of a path. Without that floor, stray sites starved the surveys of small networks.
- **One probe for a silent sample.** It would save a quarter of a black hole's time, and at 1% loss report one path in a hundred as cut off that is not.
- **A lower bar for reporting** while precision has room. At 120 s of the hardest peering only 0.05% of its paths had a chance between a half and the bar.
