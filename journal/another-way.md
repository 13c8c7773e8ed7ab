# A destination that only drops pings, and a host with two uplinks

Both paged as outages on FRR routers while all traffic passed. In both the prober held to one way of asking after that had ceased to work.

## A destination that falls silent

**The problem.** A customer began to drop pings. It paged as "60 paths unreachable, perhaps inside our network", while 10 of 10 TCP handshakes were answered.

| Option | Why or why not |
|---|---|
| **Two SYNs to port 443, before a trace ends dark just after its last router** | Chosen. A closed port answers too. It adds two packets and one timeout to such a trace, and nothing to a black hole anywhere else |
| Ask by TCP wherever a trace goes dark | TCP takes other branches at a balancer, so a hole in one branch would read as no hole |
| Take two of the six probes that prove darkness for TCP | Free, but a host that ignores TCP would have four tries and not six: at 10% loss, a hundred times the false darkness |
| Go on asking that destination by TCP | It would keep `reached`. But it sends SYNs for good to a host whose owner has just shown that it wants fewer probes |
| Ask a route that is already dark by TCP too | A dark route no longer says whether its last hop was the last router, so this has the fault of the second option, as a false all-clear |
| UDP as well | A firewall's "port unreachable" looks like the host's |

A proxy that answers every SYN would hide each outage of a last hop. So an answer is followed by two SYNs that expire at the last router, and if one of those is answered the route is dark after all.
A prober of TCP asks no other way, since a filter on its port is what it is run to find.

On FRR, the same story then made no event and no page (one run).
`compare --shape 30 --from 71000 --runs 8` set this and [the test of loops](shared-addresses.md) against neither, over 52 occurrences. `recall_120` went from 0.850 to 0.871, `largest_120` from 0.955 to 0.947 and `late_closings` from 3 to 4, and every other count of wrong answers stayed.
Any change of packets reshuffles a run, so that shows only that there is no large loss. They were not measured apart.

**After an outage or a move.** The stored route then does not say whether the last reply is the last router's, so the SYNs have to show it. Two are sent that can go just one hop further.
If the destination answers, two more must expire at that same router, for which the prober now reads "time exceeded" of its SYNs. A branch round a hole fails one test or the other.
A black hole short of a known router is still not asked, and an event's paths are traced against their usual routes, so only outages with no event pay the two packets at each trace.

A wrong guess: that ending such a route in a gap would do, as it did for a host that had only begun to drop pings. The prober's tests passed, and on FRR the 32 paths stayed cut off and their alert open.
A gap after a break reads as silence that goes on, and rightly so. The SYN did reach the destination, so the route now says that it did.
On FRR the paths were then back, but their event stayed open: its looks are single pings, which still drew no reply. So checks do go on asking by TCP after all, for ten minutes at a time and only at the destination's own TTL.
That sends it fewer packets than before, when each silent check led to another trace with four SYNs.

| Option | Why not |
|---|---|
| Knock only when a trace gets past the stored break | A host that was itself down has its break at the last router, and nothing gets past that |
| Send the SYNs with TTL 64, and take any arrival | With a hole in one branch just after the last reply, every trace would be another chance of a false all-clear |
| Mark the gap as "answered by TCP" | A new stored field, which every reader of routes would have to heed |

**What is left.** Behind routers that never answer, a host that comes back with no pings from an outage with no event stays dark: it looks just like a way round a hole by silent routers. A firewall that drops pings before the last router still reads as a black hole. A firewall behind that router which answers SYNs hides a dead host, and so does a hole in one of several branches of silent routers there.

## The source address

**The problem.** The first uplink failed and the host took its second. The prober went on sending from the first one's address, made no event, and paged as "cut off, or its prober is down" after 73 s.

A prober that was given no source now asks the kernel every 0.3 s which one it would use. Asking for all 352 sample destinations each time would be most of an idle prober's system calls, so it asks two of each IP version in turn, and all only if one has changed.
A first version always asked the same destination. Its test failed, because that one had a route of its own by the old uplink. Listening to netlink would be sooner, but needs a goroutine, and addresses, routes, rules and links can each change the answer.

The current address stays while it has a quarter of the winner's share, or a multipath route would make it swing. An IP version that had no address at the start gets one when the host does.

On FRR the failover was then one event of 220 paths, paged after 16 s, and undone 24 s after the repair (one run).

## One budget for a host

A prober for each uplink doubled the host's packets.

| Option | Verdict |
|---|---|
| Give each half, with `--budget` | It works, but a change of the cluster's budget passes it by, and a third prober breaks it |
| Name the host in the catalog, and have the leader divide | Their shards differ, so neither leader knows whether the other prober runs. A restore could forget it, and double the packets |
| One sliding window in shared memory | A busy one could use what the other leaves, but each planner would be promised a budget that it may not get |
| **Each locks a byte of one file, and divides by the locks that it finds** | Chosen. The kernel ends a lock with its process. The part is reported as the prober's own cap, so servers of 0.4.0 plan with it too |

A newcomer waits 1.5 s, and so does a survivor, since the other's last second still counts. A budget under the number of probers is exceeded, as each keeps one probe a second.

## The time within which every path is checked

Behind a multipath route with a dead gateway, packets that wait in the host take up to three quarters of the budget, and `status` went on giving the bound for all of it.
The prober now reports the mean of what they take, and the leader plans with the rest and gives the bound for that. The rate at which it sends would not do: a prober with few paths sends little, and is not starved.
The peak would not do either, since the kernel drops its queue every 3 s and the peak is then most of the budget.
