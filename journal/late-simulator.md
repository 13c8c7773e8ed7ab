# A simulator that replied late

## The problem

Most large runs of `bench` did not count, since some reply left over 250 ms late. Two such runs also counted `order_violations`, and nobody had shown whether the lab or the product made those.

## Why it was late

We had put it down to virtual machines that stand still. **That guess was mostly wrong.** In 24 parts at full size, each on 8 cores with 100 probers and no server, nine simulators were late.
A process that only slept for 10 ms ran beside each. It never overslept by more than 0.13 s, even where a reply was 27 s late.

The other twelve parts logged every wait of over 100 ms:

| Waiting for | Times |
|---|---|
| The one thread that writes replies, to begin | 231 |
| ... to end a batch | 16 |
| Routing, to begin; to end | 8; 3 |
| Reading the socket | 0 |

So neither routes that are worked out on first use nor reading were the cause, and few of those that we looked at followed a collection. One thread wrote 30,000 replies a second, and the system gave it the share of one prober among a hundred.
In the worst run the host was also withholding 20 to 40% of the machine.

| Option | Verdict |
|---|---|
| Allow more lateness | No: a prober takes a late reply for silence |
| Raise the simulator's priority | It needs root |
| **Lower that of the probers and servers,** by one step for every 40 vantage points | Kept. Small runs stay as they were, so tests do not lose to other work on a busy machine |
| **A socket, and so a thread, for every 16,000 probes a second,** and not 32,000 | Kept |

With the priority alone raised by hand, none of the 16 parts of `grow-12.yaml` was late. The second change was not run alone. With both, none of [56 parts](busy-failover.md#final-runs) was.
We did not repeat the full size on a single machine, where servers and load together want more than 32 cores.

## The violations were the lab's

[`stop-it`](late-simulator/stop-it) stops the simulator of a small cluster that has no fault and no shortage of cores.

| The simulator | Packets lost | Results checked | `order_violations` |
|---|---|---|---|
| stood for 13 s, twice | 40,142 | 38,640 | **6** |
| stood for 3 s, nine times | 0 | 92,940 | 0 |

A result is dated by its order's last probe, and the check looks that probe up in the network's log. If the simulator's socket has overflowed, the log lacks it.
The check then took an earlier probe for the last, and another order that began in between seemed to have been overtaken. All the examples were of that form.

A run that lost packets is void in any case. Its results are now judged by when they were acknowledged, which needs no log. Other runs are checked as before.
The first row then gave 0, twice. It also gave 4 and 1 `wrong_current`: in the case that we read, the log had a probe as answered while the simulator stood still, and no prober waits 13 s for a reply.
The logs of the two earlier runs were not kept, so their counts fit this cause but are not proved to have it.
