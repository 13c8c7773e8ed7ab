# How many paths do twelve servers hold?

The target is a billion paths on twelve servers of 8 cores and 32 GiB. One machine of 32 cores cannot answer that: it is full with three servers and their load.

## The questions for separate machines

1. At 400 million paths, each of twelve servers holds as much as one of three does at full size. What does it spend on top of that, in cores and memory, before and during an event? That is the part which grows with the cluster. It needs 12 servers and 16 machines of load.
2. Once that part is cut, does `billion.yaml` hold, with one server killed during the event? If not, what is the largest size that does, and what limits it?
3. Do the five promises hold at full size while machines lose power, pause, are cut off or are wiped during `bad-day.yaml`, by the record of an independent client? That needs three servers and four machines of load.

## The first answer

[A later one](#between-400-million-and-a-billion) has 600 and 800 million.

**A billion paths load, and are probed, but cannot be read.** The largest size that works is 400 million, and that misses the target for reads by twelve times. No size between the two was run. Cores are the limit.

Each server and each machine of load had 8 virtual cores and 32 GiB, 2 to 4 ms apart, and the tunnel between them takes about a core. Each column is one run, on other machines. Ranges are over the servers, or the parts of `bench`.

| `grow-12.yaml` | `3eb25180` | `2c9fcb42`, with [the first fixes](growing-with-the-cluster.md) | `5c24710f`, with the catalog's leader killed 4 s into the event, for 30 s |
|---|---|---|---|
| A server's cores before the event | 3.7 to 5.5 | 2.4 to 4.1 | 2.8 to 4.9 |
| During it | 5.4 to 6.0 | 3.8 to 5.7 | 4.6 to 5.8 |
| Peak memory | 11.3 GiB, and rising | 9.3 | 9.1 |
| Reads: typical; slowest 1% | 1 to 17 s for the slowest in the event, and 20 to 30 s ever after | 75 ms; 1.9 s | 119 ms; 1.4 s |
| Reads refused | about half, once the event was over | 1 in 90,000, in the worst part | none |
| The link of 12.7 million paths was reached | no scores: the audit could not finish | in 6 parts of 16, within 13 s | in 6 parts of 16, within 16 s |
| Recall in the worst part | | 0.95 | 0.95 |
| The undo, in those six parts | | 3.5 to 5.8 s | 7.6 to 11 s |
| Longest pause; longest wait for orders | | 6.7 s; 16 s | 3.1 s; 6.0 s |
| Broken promises | not checked | none | none |
| Wrong answers | | a false event in 3 parts, and 3 `false_changed` | a false event in 12 parts, and 1 `false_changed` |

**So the link was not reached, by the worst part.** In the three parts of the second run that we followed, the missing 1.5 to 5% were found, but in a second event, which was undone with the first.
Even before the link failed, an event of 2,000 to 6,000 paths was open, so the search was already at work.

### A billion

`billion.yaml` ran on twelve servers with 160 shards and 40 machines of load, with the product of `96175fe3`.

The first try never began. Each part started its probers once it had loaded, imports gave way to that probing, and 9 of 40 parts were refused for good. A part now waits until all have loaded, and a billion routes then went in within five minutes of starting the parts 3 s apart.
**An operator would meet the same:** import before the probers start.

| | Before the event | From 35 to 100 s |
|---|---|---|
| A server's cores, and its idle share | 4.6 to 5.7; 5 to 15% | 4.8 to 5.9; 7 to 13% |
| Its memory | 13.7 to 14.8 GiB | 14.8 to 16.4 |
| The slowest 1% of one part's reads | 7 to 15 s | up to 51 s, and 77 in the worst part |
| The slowest 1% of acknowledgements | 0.7 s | 0.6 s |

Of 1.56 million reads in the first 81 s, 62% were refused. Two parts saw the link's event with 27.5 million paths within 31 s of its start, and the others got no answer that showed it.
We stopped the run at about 100 s, since it had answered the question and its audit could not have finished. **So no server was killed, nothing was scored and no promise was checked at this size.**

The servers were full before any event. Planning took 36% of a server's time, requests 15% and applying the log 14%. That agrees with [the roofline](growing-with-the-cluster.md#the-roofline), which wants 10.5 to 14 cores at today's cost of a probe.
So a probe has to cost about half as much, and [standing orders](cost-of-a-probe.md) did not give that.
Reads that wait for over a minute are a fault of their own: an overloaded server should refuse at once. How much of that wait is the client's retrying was not measured.

## Between 400 million and a billion

**The questions,** written before the runs. Each takes 12 servers, and a machine of load for every 100 vantage points.

1. At [800 million paths](twelve-servers/eight-times.yaml), where does a server's time go, and what of it would not be there on three servers? This is asked before the work on the cost of a probe, to aim it, and the run is stopped once the profiles are in.
2. After that work, what is the largest size at which the link is reached, no read is refused and no promise breaks, with a server killed in the event?

### Before

`eec6226d` at 800 million, with seed 7208, no kill, and stopped at 90 s. Before the event a server took 5.2 cores: planning 1.4, HTTP and TLS 0.9, drawing atlases 0.8, reads 0.7 and applying 0.6. In the event it took 5.8, and was a tenth idle.
The p99 of reads was 1 to 3 s when calm and up to 27 s in the event. The door had narrowed its lane to one read, [which is mended](bugs/door-refuses-cheap-pages.md).

After 65 s the event had 19 million of its 22 million paths. **We took that for a lack of cores, and were wrong.** One part replayed in `eval` had the same trickle. Both ends of that seed's link are silent routers, and it is one of several equal ways, so many of its paths move by hash and need a probe each.
The later runs therefore use the next seed, 7209, whose link answers at both ends. **So they show what the servers can carry, and not that every link is reached,** and their reach cannot be compared with this run's.

### After

`b5019e4e` with the patch of `f91b2aa5`, one run each. The catalog's leader was killed 4 s into the event, and started 30 s later. Ranges are over the servers, or the parts of `bench`.

| | [600 million](twelve-servers/six-times.yaml) | [800 million](twelve-servers/eight-times.yaml) |
|---|---|---|
| A mean server's cores: calm; from 35 to 85 s; to 147 s | 3.1; 4.2; 5.3 | 3.8; 5.1; 5.1 |
| Peak memory | 12.9 GiB | 15.9 GiB |
| The link's paths | 18 million | 23 million |
| It was reached | in all 24 parts: half by 22 s, 90% by 28, the last at 104 | in all 32 parts: half by 22 s, 90% by 26, the last at 38 |
| Its undo | 13 to 16 s | **not in 124 s** |
| Reads: typical; slowest 1% | 68 to 90 ms; 1.0 to 1.9 s | 150 to 190 ms; 2.5 to 5.0 s |
| Reads refused | **0.17%.** In the part that we followed, all within 11 s of the kill | **0.5%.** In that part, all from 100 to 120 s |
| Longest pause; longest wait for orders | 11 s; 15 s, at the kill | 25 s; 31 s, from 103 s |
| Broken promises | none | none |
| Wrong answers | 1 to 5 false events in a part, and 38 `false_changed` in all | the late closing, up to 3 false events in a part, and 48 `false_changed` |

The host withheld up to a quarter of some servers in the first run, and a third of one in the second. The simulator replied late in two parts and in four, so strictly neither run counts.

**So the link is now reached at 800 million, with no promise broken. But no size that was run meets the whole question,** since both refused some reads. Only the earlier run at 400 million refused none, and that did not reach its link. A billion was not run again.

The faults of the larger run each have a note: [an event that outlasts its repair](bugs/huge-event-outlasts-repair.md), [a slow server that is next in line](bugs/slow-server-next-in-line.md) and [a list of events that times out](bugs/list-of-events-times-out.md).
The refusals and the pause at the kill of the smaller run were not traced. In the 10 s around it, HTTP and TLS took twice their usual time.

**Cores are still the limit.** In the larger run's event, most servers were under a quarter idle, with a sixth of their time in the kernel and the tunnel. HTTP and TLS took 1.1 cores, against 0.4 on three servers that have half the paths each.
