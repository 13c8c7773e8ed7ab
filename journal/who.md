# Who moves, and listing them

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problems

1. The search, the ledger and freshness each need the paths that a switch moves. Asking `MovedBy` of each path cost 1.4 µs, and 200 CPU seconds at full size.
2. In replays the learner was behind the old planner on black holes, prefix shifts, new links and new peerings, and too sure of paths that no probe was sent to.

All times here are from a machine that was oversubscribed two to ten times, so they may be double what an idle one gives.

## The learner alone

A run of `eval` cost 150 to 200 CPU seconds, so we first tried the learner by itself ([code](who/pupil.patch), written against the commit "Bound how many paths a shard weighs again each second"). It gets one event's true links and
noiseless samples, which are drawn by its own chances. A vantage point has 40% of its budget, and never more probes than a third of the busiest one's paths.
There are 191 events, from seeds 2003 to 2127. "Reached" is 99% of recall and precision at 100 s. "Error" is the geometric mean, from 11 s on, of the worse
of the two plus 0.2%. Another random stream changes "reached" by about 1.

| | Reached | Error | New peerings: reached of 13, error | Kept |
|---|---|---|---|---|
| The tree as it was, with origins for classes | 168 | 0.53% | 2, 11.9% | |
| Classes by the AS paths from 8 vantage points | 167 | 0.53% | 2, 9.1% | No |
| Each shard's own classes, from its 2 | 168 | 0.53% | 2, 10.2% | No |
| Reporting at 0.7 in place of 0.9. The rows below do too | 167 | 0.51% | 2, 9.2% | 0.8 |
| [The origin's last providers as traits](who/more-traits.patch) | 167 | 0.53% | 2, 9.6% | No |
| Those, and chances finer than 1% | 167 | 0.51% | 2, 9.3% | The chances |
| [A small neural network](who/network.patch) over all peers' counts | 169 | 0.46% | 3, 6.5% | No |
| The tree, with gates that learn their own rates | 168 | 0.48% | 2, 8.0% | Yes |
| ... and a path is not its own peer at another link | 168 | 0.48% | 2, 8.0% | Yes |
| ... `leanOdds` 50; `forkCost` 4; `priorWeight` 3; `few` 6 | 167 or 168 | 0.48% | 2 | No |

Later steps, each against the one before, reporting at 0.8. The first row has the guards of the next section, which cost time here and are needed with real samples.

| | Reached | Error | New peerings | Kept |
|---|---|---|---|---|
| With the guards | 165 | 0.56% | 2, 8.7% | Yes |
| The ASes beyond the link are no trait | 166 | 0.57% | 2, 11.4% | Yes, since weighing then needs no whole route |
| A kin of over 24 destinations doubts other origins | 167 | 0.52% | 2, 11.4% | Yes |
| Gates keep a second record, for paths whose origin has moved | 168 | 0.51% | 2, 11.0% | Yes |

**So the learner is not what loses events.** The network took seven times as long, needed three times the tables, was wrong in 2% of what it gave 0.999,
and won two events. Of the first row's 23 misses, 9 are black holes and prefix shifts behind a few vantage points, with more origins than probes. 11 are new
peerings, where prefixes of one origin that share a stored route part ways, and nothing but a probe of each tells which.

The tree is calibrated but at the low end. It said, and the truth was: 0.001, 0.007; 0.027, 0.028; 0.099, 0.104; 0.46, 0.54; 0.67, 0.72; 0.85, 0.91; 0.958, 0.972; 0.996, 0.998.

**Classes.** We expected them to matter most. They won nothing, and to agree between shards they would have to be logged. So a class is an origin, which needs
only the address. The search still uses each shard's finer classes to spread its probes.

## What lost events in `eval`

These were found in single runs and checked on the same ones. None was measured alone on unseen seeds.

| Loss | Cause | Change |
|---|---|---|
| 2019 `e2`, `e3`: thousands of wrong paths for 2 to 4 s, two minutes in | A young switch has moves and no stays yet, since the first probes follow up on moves | A link infers no new origin until six have left it first. That did not win either event |
| The same | | The ledger holds a sudden inference back for a tenth of the round's age. With reporting at 0.8, and the next row, that won both |
| 2003 `e1`: 580 wrong paths for good | At a link into silence only hops that a moved path lost can vote, so the stays on other ways were never heard | Such a link infers only on ways on which a path has moved |
| One vantage point's failure was reported for all | A link that only it had sampled looked empty | Nothing is inferred at a vantage point that has not met the kin |
| A switch with 500 moves never came on | Paths that the tree had once given 0.6 kept that weight for every later stay | A path's repeated stay weighs next to nothing |
| 2015 `e1`: 7,133 unmoved paths were at some time reported, which makes the event false | Kins of 6 to 12 samples each inferred thousands of paths, for a second | A kin of *n* samples vouches at once for *n*²/2 paths. That left 1,418 |
| 2027 `e2`: a black hole's third origin was never probed | A kin of two origins listed no others | Only up to 24 destinations |
| Paths that an undo left behind were in no event | One Who for all of a switch's time | A spell that begins anew |

Twenty origins in place of six failed the model's stories, and in the trial above took the mean time to reach from 13 to 15 s. Listing only the moved origins of a narrow kin and that
gate together took it from 9 to 13 s there. That trial has no search beyond the listed paths, so it overstates the cost.

**A remnant** is told from a flap by seeing paths away and paths back side by side, in two spans of 15 s. We first let the ordinary test find it. The paths
that were back outvoted it for ever, since they had once moved.

## The listing

CPU seconds of `Listing.Update` for each second of `core-link.yaml` at full size, over all 16 shards. The rest of the planner changed between the rows, and so did the machine's load.

| | Seconds of the run | Cores | Recall 10 s into the event |
|---|---|---|---|
| A cell for every path at every switch | It fell to 0.02 of real time at 6 s | | |
| Paths with no fact are weighed by the spans of their trees; a narrow kin lists only its origins | 12 to 24 | 11 | Not run so far |
| A shard weighs 200,000 paths a second | 0 to 32 | 7.0 | 0.13 |
| Whole subtrees; the budget counts work, and small kins cannot use up what is saved | 0 to 30 | 5.6 | 1.00, from 5 s |
| A whole link is weighed once; reads have a budget; like paths share a detour; linear unions | 0 to 30 | 4.0 | 1.00, from 5 s |

With one shard of 25 vantage points and a failure of 200,000 paths, the last step took the listing from 74 to 19 CPU seconds in 92 s.
`BenchmarkListingAWholeLink` takes 75 ns a path, so 3 million paths take 14 ms on each of 16 shards.
After the last row a large new switch was made to wait its turn too. That was not run at full size.

We guessed that background switches would be narrow and near the edge. Many are stale imports on busy links: a few percent of a million paths.
Each new sample had them all weighed again, and each that lay on a large event's detour had all of that event's paths read.

What failed:

- **One budget for all kins.** Recall stayed at 0.13, though `RouteAt` had the paths moved. Most likely a background kin had put each shard seconds into debt.
- **Not weighing a kin with no pattern.** It is still there, but applied to none of 90 switches: stale imports on a spare link do have a pattern.
- **`roaring.FastOr` over thousands of small groups** merges arrays one by one, and was 30% of the listing's time.

## What is left

- **Cost.** Four cores is all that the whole planner may have. Half is reading paths, which waits on memory. One background kin of 23 links and 113 origins was most of the work before the event.
- **Memory has no fixed bound.** A cell is some 20 bytes, and lasts as long as its switch. An early version of the listing held 1 GB at 24 s.
- **Lapses.** Switches change kin, or start anew and back, for a second. Their paths then leave the listing or join it. The ledger's waits bridge most of that but not all, and prefix shifts are lost to it. The chances themselves have no hysteresis.
- **A failure on one of a detour's equal-cost ways** is inferred for the paths whose likeliest route has it. They should be in doubt.
- **Two causes at one link** share a switch and a Who, as a prefix shift and a new peering do in 2035.
- **New peerings** were not reached in any run of ours.
- **A spell can begin anew only after an undo.** A link that fails whole again beside its remnant, or a failure that passes to another vantage point without a gap, is most likely still judged by the earlier stays. Their two stories fail in 5 of 8 and 2 of 8 cases.
