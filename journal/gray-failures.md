# Faults that Raft does not notice

Raft replaces a leader that most servers cannot hear. It does nothing about one that a single follower cannot hear, or that is merely slow.
Both stall reads at other servers, since each read asks the leader.

The runs here are three servers, 24 probers and 1,000 reads a second on one busy machine, for 70 s with the fault from 10 s on.
[`gray-failures/`](gray-failures/) has them. They show the mechanisms, not the figures at full size.

## One link cut

At `78dd322` the read p99 was 4.4 s for as long as the cut lasted.

| Option | Verdict |
|---|---|
| Move every leadership to the server that reaches both | One server plans for all, and each move rebuilds a planner. With five servers and two cuts there may be no such server. |
| Pass reads on to that server | Reads recover, but the follower falls behind for as long as the cut lasts, and cannot lead anything with a current catalog. |
| Relay Raft's packets in the core | The simulation would cover it, but not snapshots, nor the calls to the catalog's leader. |
| **Relay HTTP requests through a third server** | Chosen, and the only one built. One reverse proxy carries all kinds of traffic, and no leader moves. |

Servers send each other a beacon at every tick, with an echo and a list of whom they reach. The echo matters: a firewall may let only one
side dial. A cut is bridged in about 0.4 s, before a follower stands for election at 0.7 s. The direct link is used again only after 5 s,
because its other connections hang until a ping ends them. Relayed streams have connections of their own, or one that is stuck would use up the
HTTP/2 window of the helper's own log.

Result: read p99 23 ms, longest pause 0.3 s, nothing refused. A server that dies is sometimes "bridged" for a moment, which costs a log line.

## One slow server

A server cannot tell a slow peer from being slow itself by one round trip. So each takes its *quickest* peer's, or its syncs if those
are slower, and compares that with what the others report. It gives up its leaderships at over 80 ms and four times a majority's.

| One server stopped for 250 ms of every 300 | Read p99 | Acknowledgement p99 |
|---|---|---|
| `78dd322` | 267 ms | 275 ms |
| with the hand-over | 18 ms | 34 ms |

**A wrong guess.** We first compared medians with medians. When every link became slow at once, the first server whose median turned
saw two that had not, and gave everything away. Peers now report their latest figure, and only the server's own is a median.

## A silent server

The Go client went back to its first choice every 5 s, with real reads. It now asks a server that lost a race last, until three checks of its own
have passed. A prober no longer takes a server that gave no answer in its turn, and doubts a slow leader after 1 s at most. Calls between servers
end when the beacons have been silent for 1.5 s.

What was left was the election. Reads of a third of the shards, or more if those are the popular ones, waited 1.1 s, which is over 1% of a minute's.
So the first successor now stands after 0.7 s of silence, not 1 s. The price is an election when a machine stands still for 0.7 to 1 s, which used to pass.

| The busiest leader is paused, seeds 5 to 7 | Read p99, ms | Longest pause |
|---|---|---|
| standing at 1 s | 147, 232, 284 | 1.5 s |
| at 0.7 s | 60, 27, 51 | 1.1 s |

With TLS and a server's packets dropped, `78dd322` had a p99 of 60 ms and a pause of 1.5 s, against 37 ms and 1.1 s now. So at this size we did not reproduce the 70 s of time-outs seen at full size, and do not know how much of them was this,
and how much was two overloaded servers.

## Checkpoints

A table that overlaps a memtable joins Pebble's queue of them and starts a new one, and each counts as 64 MB. Four checkpoints in a row filled the queue,
which stops all writes. Each now waits for the flush of the one before. In `BenchmarkSyncsDuringCheckpoints` the longest sync went from 439 to 496 ms
down to 12 to 18 ms, and the checkpoints took 4.1 s instead of 2.4. A larger queue would only have moved the stall, at 64 MB a place.

## Readers

Limits by count allowed 128 streams of 10,000 detailed routes. An answer now claims its expected size before it is made, and its true size before it is sent.
Three kinds have separate room, so stalled exports cannot starve a follower of events. [`readers/`](readers/) floods a lone server of 4 cores:

| | Peak memory, from 0.25 GB | Acknowledgements, median and p99 | Answered; refused |
|---|---|---|---|
| 128 undrained streams, `78dd322` | 6.2 GB | 7.6 and 456 ms | 17; 0 |
| with room | 0.62 GB | 2.6 and 17 ms | 4; 2,358 |
| 100 callers of `ListPaths`, `78dd322` | 4.3 GB | 11 and 856 ms | 376; 0 |
| with room | 0.66 GB | 2.4 and 28 ms | 46; 1,674 |

Unloaded, acknowledgements took 2 to 3 ms, with a p99 of 7 to 14. The price is plain in the last column: encoding gets a quarter of the cores.
