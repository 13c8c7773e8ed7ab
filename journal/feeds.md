# A router's word as evidence

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

A change of policy moves paths that share a link with paths that stay. The search needs a probe for each origin, or for each prefix, and a vantage point
that has most of an event cannot send them in time. Its first router already knows which they are. BMP only made hints, at 100 a second.

## What was chosen

| Question | Choice | Not chosen, and why |
|---|---|---|
| Where do updates go? | Soft state. The listening server keeps ten minutes, and the planner's answer says from which number it wants them | The shard's log: a table's flap would compete with results, for data that may be lost |
| Where does the trait live? | In the shard's listing, beside the tree of who moves | In the pool's tree: one router's lies would count against all, and the word comes seconds after the sample that it would describe |
| What is a group? | Both paths up to the first AS that differs | The whole stretch that differs: that makes a group of nearly every origin |
| A table | Four bytes for each tracked prefix, and its paths in one array that is packed when it has doubled | A string for each path: 32 million pointers for the collector |
| A router with no Loc-RIB | A table for each peer | Choosing its best route for it. FRR 8.4 sends none, and probes sort out the unused routes anyway |

Those on the right were reasoned about, and not built.

## What went wrong on the way

| Seen | Cause | Change |
|---|---|---|
| Of the first nine lone events, 8 were reached and 5 within 15 s of converging. Recall came in seconds; three lost precision | The tree inferred paths that the router had not named, at new small switches. Doubting those waited for stays | Doubt them from the start, until a few have moved |
| A false event in two of the next three runs | Every vantage point traces a prefix's change at once. The model saw many moves and no stay, and reported the whole origin | One foretold move is enough to doubt the unnamed. The one run that was repeated had none |
| A third of a listed group was dropped for 20 s | Its moves passed to another switch, where the draws were too few | A group whose draws have agreed counts all its probes, and a large one is drawn even if it is listed |
| Switches wandered, and all were taken back at 50 s | At a chance of 0.5 the unnamed took 28 of 40 probes a second. Probably their stays wore down the links' ranks | A chance of 0.2. The test passed again, but the model changed at the same time |
| With a router that named every prefix, a test's unfinished search ended at a precision of 0.96 | A wrong guess: that a few draws at one link had agreed by chance. It was 27 paths that the tree had inferred | The whole group's stays count too, which changed nothing here. The test now allows no wrong path on a router's word at any second, and no longer judges the tree |
| Under `bench`, with the leader killed 3 s in, a tenth of a group stayed unlisted | Not shown. A few checks had been read as stays | Named stays are traced first. That run was not repeated |

One of the first nine runs also had an event closed as undone while routers converged (seed 3011, `e5`), and none without the feed. Its cause was not found.

## Figures

`feeds/lone.py` cuts drawn scenarios of 30 vantage points into lone changes of policy at 300 probes a second. Each runs until 40 s after it has converged, with
`eval --feeds own` and `--feeds none`. They were taken in the order of the tuning seeds, with two new peerings added. Only the first had been studied.
The build had the first two changes above and the last, and not the other three.

| Seed, event | Kind | Paths | Converges in | `reach_s` with | Without |
|---|---|---|---|---|---|
| 3027 e4 | `prefix_shift` | 4,281 | 4 | 11.5 | 14.5 |
| 3035 e2 | `prefix_shift` | 1,013 | 11 | 12 | 14.5 |
| 3035 e3 | `prefix_shift` | 5,975 | 19 | 19 | 27, and a false event |
| 3035 e5 | `depeer` | 1,316 | 3 | 8 | 6 |
| 3039 e3 | `prefix_shift` | 2,005 | 0 | 8 | 17.5 |
| 3039 e4 | `depeer` | 783 | 14 | 13 | 7.5 |
| 3039 e5 | `depeer` | 5,868 | 2 | 8 | 11 |
| 3043 e3 | `prefix_shift` | 638 | 15 | 12 | 20 |
| 3043 e4 | `depeer` | 12,310 | 28 | 28.5 | 32 |
| 3043 e6 | `prefix_shift` | 11,108 | 13 | 19, and a false event | not run |
| 3087 e6 | `new_peering` | 13,992 | 19 | 27 | missed, and a false event |
| 3123 e1 | `new_peering` | 3,326 | 29 | 33, and a false event | 59.5 |

In 3043 `e6` the true event inferred 12,000 unmoved paths for a few seconds, which makes it false. Why the feed did not prevent that was not looked into, nor was the last row's false event.
Runs with a feed took from as long to three times as long, on a loaded machine. The one profile that was taken had the time in the listing's reads and in orders, and under 1% in weighing groups.

`feeds/overlap.yaml`, with seeds 1 to 6, has five events that overlap on a small network at 40 probes a second. **16 of 30 were reached with feeds, and 18 without.**
With feeds there was one false event; without, 23 `false_verified` and one `false_undone`. Most misses had all their paths, and some of another event's.

No whole drawn scenario was run with feeds, nothing with 60 or 400 vantage points, and `home` was not scored. So the target of 95% reached is not shown.

## What is left

- A group has a time and an AS link, which would tell overlapping events apart. Neither reaches the pool.
- A vantage point with no feed learns nothing from the others' groups, beyond the origins that their probes find.
- `server/feed/announced` keeps a second table from the same messages. It needs the prefixes that are not tracked, which `route/rib` drops.
