# What the sites cost

The aim was a third of their time, by making their work follow the probes that are ordered and the results that come. **It fell to 45%, and reach is as it was.**
The rest is mostly predictions of routes.

## The profile

`eval` of `bad-day.yaml` at full size, to 165 s, on seeds 72101 to 72106. CPU seconds of all six runs, by the function through which the sites were entered.
Each run had a machine of its own. Those differ in speed by a third or so, and another random stream finds other sites, so only the sums say much.

| | `eec6226d` | After |
|---|---|---|
| Assessing | 628 | 159 |
| Gathering | 462 | 201 |
| The rest of a step | 83 | 55 |
| Aiming verifications | 423 | 238 |
| Aiming samples | 225 | 36 |
| Hearing other shards' samples | 183 | 76 |
| Choosing and aiming traces for new routes | 163 | 89 |
| Listing the lanes | 101 | 67 |
| Results and lessons | 171 | 132 |
| Whether a path is on its stored route, mostly for the search | 158 | 115 |
| **All** | **2,596**, or 17% of `eval` | **1,168** |
| Events reached, of 30 | 26 | 27 |
| `false_changed`; `false_degradations` | 2; 2 | **9**; 0 |

Seeds 72101 to 72103 ran before the slicing, the array of classes and the resting of whole vantage points. All six ran before the draw of doubts.
With that, seeds 72101, 72104 and 72106 reached 13 of 15 against 11, in 675 s against 1,506.

## Two wrong guesses

**That wide sites must be sampled before they are gathered.** Reading a peering's tens of millions of paths from the trees and putting them in groups took 31 of those 2,596 s.
Gathering was dear for another reason. A site of *one origin* predicted the detour of every path to it that another event had moved, at every vantage point: 250 s. Of those predictions 94% did not cross its hop.
So sites are still gathered whole.

**That a tight loop would make assessing cheap.** We reckoned 30 ns for a group. With no map left but one, it was 350 ns against 470. A read from memory takes 290 ns on these machines, and judging a group makes several. Only judging fewer helped.

## The roofline

These are counted from the code, but for the second row, which is of the slice.

| For each | Least | Before | After |
|---|---|---|---|
| Heard sample: reads that miss the cache | 3: its origin's cells, its class, its leg | over 20 | about 9 |
| Probe that is sent: routes read and aimed | 1 | 3 to 9 | 1.5 to 3 |
| Group: times that it is judged | once for each change of its evidence | at each assessment | that, and at each review |

## Each change

The slice is an eighth of `bad-day.yaml` in two shards, on seeds 1 and 2. Its routers are shared by two shards and not sixteen, so refusals were counted with `--hop-cap 62`, on seeds 1 and 3.

| Change | Decisions | What it gained |
|---|---|---|
| A model's cells are packed by origin, its records are one sorted slice, and a row is two numbers. The samples leave no pointer | The same, by the gate | `BenchmarkHearing`: 6.1 µs and 381 live bytes a sample became 2.2 and 123 |
| With that: a refused question allocates nothing, members have no links (9 bytes for 13), only changed groups are restated, and a bit says whether a path is astray | The same | In the slice 43 and 54 s became 42 and 44. It has only one other shard to hear |
| **Patience.** A probe that goes pays for two to four refusals. A lane that has none left tries once a call, and then ever more seldom | Others | Samples refused: 363,000 and 277,000 became 80,000 and 123,000. Verifications refused: 473,000 and 492,000 became 167,000 and 150,000. As many were sent: 127,000 and 74,000 verifications against 130,000 and 69,000 |
| A narrow site predicts a dozen of a vantage point's paths and the first of each class, and the others only if one of those crosses its hop | Others | Predictions: 313,000 and 171,000 became 109,000 and 140,000. Those of wide sites are in these counts |
| Candidates go in heaps, and only as many are put in order as are picked | Ties fall otherwise | Sorting was 3.4 of 20 s of assessing on seed 2 |
| **News.** A sample says which origins, legs and sources it has changed the *kind* of evidence for, and only their groups are judged. All are at a review | Others | With the heaps, assessing went from 5.3 and 20 s to 2.2 and 12.6 |
| A review of over 50,000 groups goes on in the next slice, part by part. So does a new leader's first assessment | Only when time is short | Not timed. The smallest piece is now one vantage point, and a pass that adds up the others |
| The few paths in doubt are drawn from their bitmap | Others | See below |

A review is due when the site's samples have grown by a quarter, or after a fifth of its age, and 6 s at most. A part is also judged whole when any of its *grounds* changes, such as that its own probes have met the event.
**What it costs:** a group that only the site's record or the cones lift over 0.95 is reported up to 6 s later.

Patience replaces the 400 refusals a second that [a large event](aiming.md) was allowed, which held neither small events nor samples nor traces.

## What failed

- **Patience alone slowed the last paths.** A path in doubt was found by going round all members, sixteen steps for each try, so fewer tries found it later. `TestSwapOfAHopThatABalancerAlsoUsesIsFound` showed that.
  On 40 seeds its slowest took 9 s before, 13.3 with patience, and 6.9 once doubts were drawn directly. One of the 40 had failed outright before.
- **Cohorts** of the groups that share a row and a witness were counted, and not built. A site has a row for every two to nine groups, so they would be a third as many as the groups, or more.
- **Keeping the totals by subtraction** was not built either. Adding up what each group last said costs one read in a row, and cannot drift.

## Wrong answers

Eight of the nine `false_changed` were in one event, and six at one vantage point. They were not traced to a cause. Four other builds had 2 or 3 on that seed, and the last of this work none.
That last build had one on seed 72106, and **a `false_verified` of 13** on seed 72101: a background event served paths to one origin as measured, by probes from up to 18 s before it could have begun. That was not traced either.

The slice had a `false_verified` of 72 on seed 1, and one `false_undone` on seed 2, where it had had none. In the first the peering's event had begun with a part of the de-peering, 3 s before the peering.
In the second, 574 of the peering's paths became an event of their own after 77 s, which was closed 1.5 s after it was shown. Neither is the work of sampling, as far as `--explain` shows, but neither was followed further.

## What is left

- **Predictions:** of the paths that another event may have brought to a wide site, and for each verification of a large event. They are about 300 of the 1,168 s, and a part of that is building the books' models.
- **Every shard hears every sample,** so that grows with the square of the cluster.
- **A group takes 72 bytes, and the first judging of it about a microsecond.**
- **The link of `eight-times.yaml` is not reached with any amount of time.** One part of 32, played in `eval`, had a recall of 0.79 after 15 s and 0.89 after 45. Both ends of the link are silent and it is one of several equal ways, so its sites stay in use.
  Half of the missed paths had moved by a hash alone, which only their own probes can show.
