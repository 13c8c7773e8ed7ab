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

## Results

`scenarios/degraded-links.yaml`, seeds 10000 to 10009, run once. It has 900,000 paths, each probed as often as at full size. Links are drawn from all of their size, hidden ones too.
"Found" allows the link beside the true one.

| | Found in 180 s | The link itself | Median | Figure given: 10th, 50th, 90th percentile |
|---|---|---|---|---|
| 20 ms | 47 of 50 | 45 | 58 s | 20.0, 20.9, 24.1 ms |
| 10% | 48 of 50 | 44 | 76 s | 8.1%, 10.8%, 16.2%, with the network's 1% |

Two other links were blamed in those ten runs. Finding was not measured at full size.

**`quiet.yaml` missed its target: 13 healthy links were blamed**, in one run of 70 million probes. Two runs with its noise and 30 vantage points had none.
The run took 34 minutes and gave only the count, so it is not known which links, for which symptom, or whether the default rules would have paged.
A guess: what counts as seldom asked goes by one vantage point, and 400 of them together still spend a router's ration. List the blames first, on a short list of destinations.

On FRR with three servers, the delay came from a TAP relay and the loss from nftables, since the kernel had no netem. Traceroute showed 125.4 ms and lost 66 of 400.
Changewatch gave 125.9 ms, 118.2 added and 17.4%, on the right link, and paged after 55 s. Killing all servers, and later one, each cost part of a minute and cleared nothing.
It closed 174 s after the repair, and told a second lossy link apart meanwhile.

## Cost

`go test ./internal/lab/storebench -run '^$' -bench Meter -benchtime 1x`, on two shared cores of an AMD EPYC, in two runs:

| For each probe | |
|---|---|
| While results are saved | 44 and 53 ns |
| In the shard's report, once a minute | 2.4 and 3.8 µs |
| At the catalog's leader | 80 and 133 ns, and 13 bytes |

The aim was tens of nanoseconds in all, and only the first meets it. At full size the reports take 0.3 to 0.5 of a core over the cluster. The time is spent waiting for memory, a dozen times a route.
Fetching 32 routes side by side gained nothing that these noisy runs can show: `eval` had 2.7 µs before. Sorting a minute's probes by their place in the tree was not tried.
