# Probing through overload

One `changewatch import` could hide an event, and twelve servers that were short of cores fell into elections that lasted as long as the load.
[`overload/`](overload/) has the scripts. [Operations](../docs/operations.md#under-too-much-load) says what a server now does.

## Causes

`half.yaml` is 40 vantage points on two shards, with three servers on one core. Before any change, no result was acknowledged for 107 s, and the event was never reported.

1. **An import's entry held its shard.** A pack takes 0.3 s to apply, or 0.5 s if its paths exist. On that core, 18 entries took over 2.5 s, and the next was always waiting.
2. **Reads were limited by their number,** and never by whether the cores could take them.
3. **Every timeout was fixed,** and every remedy is more work: an election starts a planner, and a relay ends the calls under way and carries the rest twice.
4. **The planner makes no orders while it draws its atlas.** That takes 2.5 s of a core, at each change of leader, and at each 5% that an import adds. This is why the targets below are missed, and it is not mended here.
   [`atlas.patch`](overload/atlas.patch) spares the drawings for vantage points that have no prober.

## Telling that a server is busy

| Signal | Verdict |
|---|---|
| Calls in hand, as before | A count by hop costs 20 times a route on 160 shards, and neither says how fast the machine is |
| The process's CPU time | Not built. On shared cores a starved server uses little |
| The kernel's time on the run queue | Logged: 0.1 to 0.8 threads idle, and 1.5 to 3.4 under any load. It cannot rise above the number of threads, misses Go's own queues, and is only on Linux |
| The median lateness of a goroutine that sleeps and yields | **Our first guess, and too deaf.** It was 2.5 to 4.6 ms on a full core with acknowledgements at 0.9 s, since the kernel favours a thread that has slept |
| **Its upper quartile** | Chosen. It was 1 ms idle, 0 to 2 under an import with cores to spare, 5 to 11 on that core, and up to 230 in a collapse |

**A second wrong guess** was that one tolerance would do. At 6 ms, twelve servers on seven cores kept reads waiting for 10 to 18 s at the p99, with acknowledgements under 0.42 s.
The old code answered all of them within 0.64 s, in the two runs of three in which it did not collapse. (It had the machine to itself, and the new did not.) So reads now get four times the tolerance until a prober waits for an acknowledgement or for orders.
On two cores, refusals then went from 16 to 25% to 5 to 18%, on other seeds.

Reads are bounded by how many are under way, and not by a rate: a costly one holds its place for longer, so nothing needs a price. A few always pass, so a server on a machine that others keep busy refuses no light use.
The client's second requests were a sixth of all route reads in a collapse, so it makes none for 100 reads after a refusal. That was not measured alone.

## Imports

One vantage point of 250,000 new routes, on a busy machine. Cutting it up costs the receiver 0.1 s more.

| Routes in an entry | Applying all, ms | Longest entry, ms |
|---|---|---|
| a whole pack | 354 | 280 |
| 65,536 | 460 | 182 |
| **32,768** | 523 | 155 |
| 16,384 | 608 | 114 |

**The aim was 10 ms, and it is missed.** Each entry rebuilds the tree. Doing that beside the log would need a half-applied pack in checkpoints, and a new kind of entry.
With no prober at work, packs go whole and without rests, so a first load is as quick as before.

We first paced entries at the leader. A pack's slices would then queue behind five others', and outlast the client's minute. So the receiving server admits whole calls, and stops resting after 25 s.
One run saved only 130,000 paths, with a leader killed in the middle. A slice whose outcome is unknown is now sent once more, where the client would have begun the pack again.

## Busy is not dead

Timeouts grow by six times the jitter over 50 ms, and by 1.5 s at most. Jitter is the second worst of the last 10 s, in the lateness of ticks and in the difference between one round trip and the next.
Round trips themselves would have made a distant leader slow to replace, and the worst gap would have learnt from the last partition.

Giving the relaying server the same grace was a mistake: it vouched for a dead one for as long. Giving it none was another: each flicker chose a new relay, and ended the calls under way. Now a relay must be fresh to be chosen, and has grace once it is.

`collapse.sh` with `VPS=48` on four cores, one run each. All but the first also flush only the groups that were stirred, which is then 8% of a busy server's CPU. It was 21% of an idle one's, and was not measured alone.

| | Elections | Relays | "Much slower" | Reads refused | Acknowledgements' p99 at 70 s | Event | Ready after the load |
|---|---|---|---|---|---|---|---|
| Before | 13 | 2,160 | 21 | 98% | 1.5 s, and none at 50 s | never | 11 s |
| Holding work back, alone | 8 | 1,440 | 0 | 91% | 4.3 s | never | 7 s |
| Grace alone | 2 | 56 | 0 | 13% | 2.4 s | reported | 5 s |
| Both | 0 | 120 | 0 | 1% | 0.5 s | reported | 1 s |

So the remedies were most of the collapse, and the load only set it off. **Relays with no fault are rarer, but not gone.** With 160 probers on seven quiet cores, three seeds had 4, 0 and 0 elections and 753, 16 and 44 relays before.
With the single tolerance they had no election, 25 to 49 relays, the event reported, and every server ready within 2 s.

## The scenarios

`overload.yaml` under `held.sh`, seeds 10041 to 10043, three runs side by side on a quiet machine of 32 cores. No run lost an observation, broke the order, dropped a path or gave a stale answer.

| | `reach_s` | `longest_pause_s` | `longest_unplanned_s` | Imported, million paths a second |
|---|---|---|---|---|
| Cores to spare: target | 8 | 2 | 2 | a quarter of 2.8, 3.3, 3.4 |
| with `atlas.patch` | 1.7, 3.2, 3.7 | 1.2, 1.2, 1.0 | **4.4, 4.1, 3.8** | **0.70, 0.79, 0.83** (24.1 to 24.7%) |
| Servers on two cores: target | 20 | 5 | | some |
| with `atlas.patch` | 5.7, **never**, 7.7 | **13, 9.4, 17** | 16, 12, 19 | 0.04 to 0.05 |
| without | 3.2, **29**, 13 | **28, 13, 19** | 30, 15, 23 | 0.04 |

Earlier, with the patch, the single tolerance and seeds 41 to 43, `reach_s` was 4.2, **8.3** and 3.6, and on two cores 8.4, **never** and 9.7. In the run that never reached, the event was open with about the right number of paths.
Every longest pause on two cores overlapped the end of the restarted server's catching up, or began within 5 s of it, which fits a hand-back to a cold planner.

`failover.yaml` at full size, on the same seeds, without the patch. The machine was 85% busy and each simulator replied late, so `bench` counts none of them. The old code was not run beside it.
Reads of a shard stopped for 0.74 to 0.85 s, so elections are no slower, and none was refused. But the p99 of reads was **76, 56 and 89 ms** against 30, the longest pause **5.9, 3.5 and 11.5 s** against 1.5,
the longest wait for orders 8.4, 8.0 and 13 s, and `reach_s` 16, 169 and 2.9.

Old and new were later run by turns on seeds 10051 to 10053. The host withheld cores, each simulator fell behind, and **no run counts,** so we still do not know whether failover has become quicker or slower.

| Seed | Core seconds withheld: old; new | `longest_pause_s` | `reach_s` | Reads refused | `false_events` |
|---|---|---|---|---|---|
| 10051 | 11,558; 9,696 | 284, and it never recovered; 72 | no score; 115 | no score; 89% | no score; 0 |
| 10052 | 3,252; 570 | 48; 20 | 46; 33 | 0.4%; 0.3% | 1; 3 |
| 10053 | 804; 3,645 | 4.3; 51 | 6.2; 26 | 0; 61% | 5; 1 |

The new code's first run counted **2 `order_violations`**, with replies up to 13 s late. Earlier code has done that under a late simulator too, but nobody has shown whether the lab or the product is at fault.

## Handing back

Each leader used to hand over a group at every tick, and all did so at once. Only the receiver can space those, so it now names in its reports the one group that it wants. It must be warm there, and in all that it leads.
It takes them in turn, so that a leader which will not let go blocks no other. `Group.SetWarm` is how a planner says so. A replica that never does counts as warm.

## Why a dead server's shards stay with two neighbours

Twelve servers with three copies are founded as four triples. Only a holder of a copy can lead, so spreading leaderships means scattering copies. These are computed, for 160 shards.
Planning, probers' calls and reads were 50 to 64% of a server's CPU in an event, and that is the part which moves.

| A server shares shards with | Each heir's CPU | A second death stops some shard | Three lost disks lose all copies of one | Shards then stopped |
|---|---|---|---|---|
| **2, as founded** | +25 to 32% | 18% | 2% | 40 |
| 4, on a ring | +13 to 16% | 36% | 5% | 13 or 27 |
| all 11, at random | +5 to 6% | nearly always | 52% | about 7 |

We kept the triples. The mean number of shards stopped is the same, but one stopped shard refuses every list and count of an event, and leaves no server ready. So what matters is how often, and scattering makes that five times worse,
during every repair and restart. The extra load is what any cluster of three must bear, and it now costs reads and imports before it costs probing.

**A cluster that has grown has the worst of both.** Going from 3 servers to 12 one at a time left 46 of the 66 pairs sharing a shard, and one heir still took 7 leaderships of 13. Regrouping would copy whole histories, and was not built.

## Elections on slow disks

Seed 406 of the simulation's `members` did not finish removing servers in the 90 s that it is given. The simulated operator then stopped the leavers, and a shard had no majority.
**That was lost time, and no wrong answer:** the shard refused, and `status` named the stopped servers, whose disks had its data. Three of the five took 2 s for each sync, and two elections took 30 and 32 s.

**Our guess was the changes above, and it was wrong.** That story has no grace and no seal, and the new `TestAnElectionWaitsForVotesOnSlowDisks` fails in all 15 cases on 43768e6, which is before them. They only changed the draws. There were two causes.

1. A ballot was given 1 s, and from the fifth on a second more each time. A vote waits for the write under way and then for its own, so it came after its ballot had been given up.
   Each server now reports how long its writes take. Whoever has voted waits longer by twice what the quickest majority of live voters need, and by 10 s at most. A slow minority adds nothing.
2. Raft holds pre-votes behind the writes under way. So all successors got theirs at one moment, whatever their rank, and split the vote. A granted pre-vote promises nothing, and now leaves at once.

From the leader's death to the next one's first commit, over that test's five layouts:

| A sync takes | 1 s | 2 s | 4 s | Terms |
|---|---|---|---|---|
| Before | 5 to 22 s | 32 to 60 s | 84 to over 90 s | 2 to 11 |
| Waiting for votes, alone | 6 to 10 s | 10 to 58 s | 31 to 32 s | 1 to 6 |
| **And prompt pre-votes** | 3 to 4 s | 6 to 8 s | 12 to 16 s | 1 |

Distant voters are still allowed for only by the ballots' growing. Each step of a change of members still takes two syncs.

## Paths pending past the deadline

`overload.yaml` with its three servers on one core once ended with 4.68 million `unaccounted_paths`. On b97ccd4 with seed 31 it was 8.01 million, of 10.4 million checked. Other work shared those cores, and the simulator fell behind, so `bench` does not count the run.
No observation was lost, and no answer was out of order, stale or wrongly current.

**They are late, and we found none dropped.** The score counts every path across the zones of a change that is undecided after 30 s. All twelve cases that `bench` described were such, of three changes, which were at least 27, 59 and 64 s old when the load ended.
Four minutes later those three had their fates, as had all 3,069 changes since the run's 111th second. The audit was not made again then, so a few drops could hide in that total.

**The cause is the atlas,** which the planner draws inside `Decide`, before it rules on anything. Shards went without orders for 20 to 70 s at a time, which fits that, though we took no profile. `TestAStarvedNewLeaderRulesOnChangesInTime` shows it in small, and `TestAStarvedNewLeaderDropsNoPath` that all is made up for.
**It needs no hand-back,** as we had guessed: no leader changed in this run's last 100 s. The import is enough to have the atlas drawn again and again.
The same stalls held the event to 57% of its paths until its undo. Five vantage points reported nothing.

The server spreads the harm. With up to four cores it has one seat for deciding, so a shard that draws holds up the rulings of all that are led beside it.
We did not let a long decision give up its seat. Those that wait for the seat still make orders, and if all drew at once each would be without them for the sum of their drawings. `Decide` is meant to take tens of milliseconds, and that [has since been mended](bugs/pending-while-the-atlas-is-drawn.md), but for a leader that has no atlas.

## Left open

- Snapshots, checkpoints and a restarted server's catching up give way to nothing. That took 46 to 65 s on two cores.
- A read that another server passes on is admitted only there.
- On one shared core, a restarted server had not caught up after 115 s of load. It was ready 95 s after the load ended.
