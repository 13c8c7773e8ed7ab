# Delay and loss, from probes already sent

On FRR routers a peering went from 7 to 125 ms and lost 17% for 150 s, and nothing was raised. The aim was to find 90% of degradations of 20 ms or 10%
on links of 10,000 paths within three minutes, with none in `quiet.yaml` and no extra probe.

## The arithmetic that chose the design

At full size the watch asks such a link's far end about 60 times a minute, spread over up to 400 vantage points. That cannot tell 10% from 1%, and it is just the reply that a router rations.
Several hundred probes a minute *cross* the link for later hops. So each check counts for every link on its way, and the link that best explains the bad ones is blamed.

| Option | Verdict |
|---|---|
| Far end less near end | Not built. The two ends are asked by different vantage points, and too seldom |
| Times from traces | Not built. A path is traced only when it changes |
| Log each check's time, so that every replica has the minute | Not built. It adds 4 bytes to the commonest write, and a restarted server still has no usual times |
| Usual times at the prober | Not built. It does not know a check's route, so every reroute would look like a slow link |
| **The shard's leader adds up its minute, and the catalog's leader asks for it** | Chosen |

A check counts as lost only if one of its later probes was answered, which leaves out black holes and silent destinations. That hides p³ of the checks, and the figure is corrected for it.

## What went wrong on the way

| Seen | Change | Alone, it gave |
|---|---|---|
| Two false links in a small `quiet.yaml`. Their far ends lost 20 of 24 and 12 of 22, which counted towards the proof | Only later hops prove, and not those that lose much more than the hops after them | 0 on that seed and another, but the planner differed too |
| Loss found after 172 and 184 s. Only about 150 probes a minute crossed | Evidence adds up over minutes in a row | Not measured alone. It was 28 of 30 on tuning seeds before |
| A hop that a detour had replaced was called slow. Few of all the probes through it had strayed | Count those aimed at the hop itself. Such a link still accounts for its probes, or the next would be blamed | The story passes |
| A new leader takes a slow link's times for usual, which is a false all-clear | Each report hands on 64 usual times for each vantage point, and nothing is learnt behind a slow hop | On FRR, still 118 ms after all servers were killed |
| Two failovers in a row lost those | Old ones fill the room, and a partial minute teaches nothing | The story passes |
| Links *before* the slow one showed 118 ms beside a round trip of 0.1 | A far end may clear its link, though it may not blame it | The story passes |
| A second lossy link made the first look usual | Loss must also fall by a third | The story passes |
| Every minute on three servers was partial | The call between servers was not served. `eval` and the unit tests never make it | Whole minutes |

## First results

`scenarios/degraded-links.yaml`, seeds 10000 to 10009, run once. It has 900,000 paths, each probed as often as at full size. Links are drawn from all of their size, hidden ones too.
"Found" allows the link beside the true one.

| | Found in 180 s | The link itself | Median | Figure given: 10th, 50th, 90th percentile |
|---|---|---|---|---|
| 20 ms | 47 of 50 | 45 | 58 s | 20.0, 20.9, 24.1 ms |
| 10% | 48 of 50 | 44 | 76 s | 8.1%, 10.8%, 16.2%, with the network's 1% |

Two other links were blamed in those ten runs. Finding was not measured at full size.

**`quiet.yaml` missed its target: 13 healthy links were blamed**, in one run of 70 million probes. Two runs with its noise and 30 vantage points had none.
The run took 34 minutes and gave only the count. [The causes](#healthy-links-blamed) were found later.

On FRR with three servers, the delay came from a TAP relay and the loss from nftables, since the kernel had no netem. Traceroute showed 125.4 ms and lost 66 of 400.
Changewatch gave 125.9 ms, 118.2 added and 17.4%, on the right link, and paged after 55 s. Killing all servers, and later one, each cost part of a minute and cleared nothing.
It closed 174 s after the repair, and told a second lossy link apart meanwhile.

## Healthy links blamed

The rules `slow` and `lossy` were first taken out of the defaults. They would have paged for such links unasked, and sent older webhooks new kinds of notice.

Cut-down copies of `quiet.yaml` misled. With 100 or 400 vantage points and a tenth of the destinations, with a quarter of the routers balancing per packet, or with 150 times the churn,
nothing was blamed in two to five minutes. Only a ration of one reply a second did it ("tiny rations": 100 vantage points, 5,000 routers and destinations, a budget of 30, 190 s), and that is not the main cause.
What worked was to save the shards' reports from one full-size run, and judge them again under each rule, in seconds. Every false blame was for loss.

- **Per-packet balancers.** A probe takes the other branch and meets a silent router. The check's next probe is answered as expected, so the first counts as lost.
  The sign was that behind most of these links a tenth or more of the probes were answered by another hop than the route's. The simulator bore it out for three of five that were looked up:
  61% to 87% of their paths had several routes, against 15% of all. Now each probe that is seen to stray accounts for one loss.
- **A mild ration.** One router, asked by hundreds of vantage points, lost 49 of 199 replies and the hops after it 5%. A router's loss was its own only above a quarter. Now a smaller share will do, on more evidence.

| Healthy links blamed | `quiet.yaml`, first six minutes | Tiny rations |
|---|---|---|
| Before | 7 | 37 |
| Strays alone | 1 | 31 |
| Mild rations alone | 5 | 37 |
| **Both** | 1 | 31 |
| Both, and the destinations' veto | 0 | Not run. With unscaled strays and the veto, 20 |

The rules were chosen on the first two minutes, and the run was stopped before its end. The link that is left had two routers behind it that each lost over two thirds, while no destination lost any.

Taking off every stray, with no regard to those at pressed hops whose loss is not counted, moved the blame for real loss to the next links. So the strays are scaled to the probes that count.
A cap on the losses that one router may contribute was not built: behind a large link a few routers get most probes, and real loss would fall under the threshold.
The destinations' veto drops a suspect if their replies alone, which nobody rations, are e² times likelier at the usual loss. It needs one more count in each report, and was tried on too few real faults to trust.

Seeds 1 and 2 of `degraded-links.yaml` had the same links blamed before and after, one a minute later. Seeds 10000 to 10009 were then run once more:

| | Found in 180 s | The link itself | Median | Figure given: 10th, 50th, 90th percentile |
|---|---|---|---|---|
| 20 ms | 47 of 50 | 46 | 58 s | 20.1, 21.0, 24.7 ms |
| 10% | 46 of 50 | 39 | 76 s | 7.5%, 10.4%, 15.0% |

So two fewer lossy links were found, and five fewer placed. The first results are of an earlier commit, so other changes may have a part in that.
Two healthy links were still blamed, on the same seeds. Those are for reporting, and were not studied.

## Cost

`go test ./internal/lab/storebench -run '^$' -bench Meter -benchtime 1x`, on two shared cores of an AMD EPYC, in two runs:

| For each probe | |
|---|---|
| While results are saved | 44 and 53 ns |
| In the shard's report, once a minute | 2.4 and 3.8 µs |
| At the catalog's leader | 80 and 133 ns, and 13 bytes |

The aim was tens of nanoseconds in all, and only the first meets it. At full size the reports take 0.3 to 0.5 of a core over the cluster. The time is spent waiting for memory, a dozen times a route.
Fetching 32 routes side by side gained nothing that these noisy runs can show: `eval` had 2.7 µs before. Sorting a minute's probes by their place in the tree was not tried.
