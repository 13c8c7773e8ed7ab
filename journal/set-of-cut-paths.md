# One set of the paths that are cut off

**The problem.** A rule on unreachable paths counted the paths of one event. So an outage paged only if the planner made an event of it, and once for each event that it made.

| What happened | How it was known |
|---|---|
| A customer's only target was dark for 130 s. `changes` knew it, and a rule on one path did not page | FRR, one run |
| Under a failover every 8 s a black hole made no event | 6 runs of 6 on a mock network, and again on FRR |
| An outage that began just before an upgrade never paged | FRR, 1 run of 2 |
| Steps of under a sixteenth of a rule never added up | A test |
| A customer was paged for paths that were only inferred, and well | [A mock network](bugs/paged-on-inference.md) |

Each earlier fix had been one more rule between events: sums of steps, spreads, hand-overs, pages beside, sequels, remnants. They took about 1,100 lines. What replaced them is no shorter, but it does more, and each part is about paths and not about a pair of events.

## Where the set lives

This held until cluster version 4, from which [the set is stored](stored-spells.md).

| Option | For | Against |
|---|---|---|
| Stored in the shard, with each path's usual route | No history is read | It needs a cluster version, and a migration that cannot read history while it applies the log. An outage in force at the upgrade would be missing, which is one of the bugs |
| In the planner | It has the balancers and rations | It is lost at each failover, which is another |
| **Worked out from each path's history, and cached** | Nothing new is logged or stored. It is the same on every server, and on data of 0.4.0 | A new leader reads one history for each path that is cut off |

The last was built, and the others were not. The shard keeps only an index in memory: the paths that some trace has found short of their route before, and whose stored route does not arrive.
A destination that never answered ends in a `gap`, and costs nothing unless it has been cut off at some time. Those that have are sampled apart. `route/cutoff` turns a history into spells.

`BenchmarkCutOff` reads one shard of 250,000 paths, with its rows in memory. One run, on three cores that other tests shared:

| Paths cut off | All of them | Cold | Sampled as for the default rule at 100 million paths | Cold |
|---|---|---|---|---|
| 0 | 0.02 ms | 0.02 ms | 0.02 ms | 0.02 ms |
| 2,500 | 8 ms | 26 ms | 1.0 ms | 4 ms |
| 25,000 | 417 ms | 630 ms | 2.3 ms | 10 ms |

The last row's first figures led to a cap: a shard samples beyond 16,384 paths whatever the rule. These figures are from before that, and before routes that end in a gap were read too.

## What is one outage

The first idea was to compare the set's size with the threshold. Two things speak against it, by arithmetic and not by a run:

- If 1% of 100 million paths lead to hosts that have gone, the default rule of 10,000 fires for good.
- One alert that fires hides the next outage.

So cuts add up by event, by last hop and by origin. Under a rule that names its destinations they all add up, since it has no Internet's worth of noise.
An alert keeps a **claim**: the events, hops and links of the paths that it has told of. Later cuts that the claim has are its growth, and the others start from zero.
Joining cuts transitively was rejected on paper: one router refuses every withdrawn prefix, so all of a day would become one outage.

The old tests of sums and spreads were kept, and run against the new design. They found four faults in it:

| Fault | Cure |
|---|---|
| A second link of a dead router was claimed only while the first was down too, and paged when that was mended | The claim keeps each link that it has had |
| A sum closed when its first step was mended, and opened again for the others | Cuts that are too few to page hold an outage at the same hop |
| A path in two events counted twice | A cut names the earlier event too |
| A claim that followed its paths to a new break swallowed the next fault there | It learns places only for 30 s |

Two more came later. On a mock network, a second fault within the hold was claimed, since the undone event still seemed to have its paths. A path that is first found cut off after its event's end now goes by its place alone.
And by reading: hosts that keep going away would each have raised an alert under a rule on one path, without bound.

An independent model then tried it on a mock network, and found more within minutes:

| Fault | Cause, and cure |
|---|---|
| One dark path had paged. A minute later 50 were cut off on another link of its router, and made only an update | A claim with no event took all at its hop for 30 minutes. It now does so only for refusals, which name no link, and takes an event only if it has most of its paths |
| A dark path was rerouted, and its alert closed | Its new route was stored as a `gap`. That no longer ends the spell of a destination that used to answer |
| 36 hosts of one AS went away one by one, and the default rule paged | They added up by origin, for a day. A host's silence no longer adds up by origin, and by hop only for 30 minutes |
| Excluding an open event's paths left its alert firing | The event still inferred them |
| One host that was down swallowed any later event on its path | Its alert followed that event. Paths that were dark before an event no longer speak for the others |
| A page for 0 measured paths and 2 inferred | The event's sample vouched for them. Only the set does now |
| A new leader repeated a draw's trace | Each list now says since when a trace will do |
| 50 paths counted as 50 measured and 50 more | A path in two events named the later one twice |

## Inference

Measured paths alone would never match a rule of 10,000 behind one prober. So an event adds the paths that it infers, but only as far as a random draw of them bears it out, by Wilson's bound at 95%.
The draw begins during `wait`, with four paths, and doubles while the answer is open. Four dark of four vouch for 60% of the rest, and one of one for 27%.
[The earlier try](bugs/paged-on-inference.md) waited for 16 traces after `wait`, and doubled the time to a page.

On a mock network, a router dropped 12,000 paths of one prober. Among them were 24 customers' 64 each, and only 4 of another's. Each had a rule on 15. One run each:

| | Probes a second | False page | True pages, in seconds from the fault |
|---|---|---|---|
| 0.4.0 | 100 | after 24 s | all at 24 |
| The draw | 100 | none | 3 at 23, 13 by 94, and 11 not within 100 |
| The draw, with each rule served in turn | 100 | none | 15 at 22, and all by 29 |
| The same | 300 | none | 21 at 20, and the last at 46 |

The wrong guess was that tracing was slow, as the earlier try had concluded. A batch of traces came from one asker's list alone, so it had four paths where it could have had sixteen.

| Rejected on paper | Why |
|---|---|
| The share among the paths that the planner has traced | It traces the dark ones first |
| The first paths in the order of a hash, with no memory | Those found well leave the event, so the dark ones rise to the front |
| A fixed number of measured paths | Eight dark of a customer's 50 would page a rule on 15 |

A round that closes before anything can be confirmed is still told by its worst, if one of the rule's own paths was seen cut off. Otherwise a black hole of 9 s would page nobody.

## Closing a large outage

It still waits for each path's own check, for ten minutes at most. Closing on the share that has been checked looked sound: with 80% checked and back, five dark ones hide once in 3,000 times.
But a dark path never passes its check, so the checked ones are no draw. An old test, with 190 of 200 back and 10 that never answer, shows just that. The alert now says "recovering: N of M paths checked, all back".

## Looking again at a change

The page no longer needs an event, but the place and the inferred paths do. The planner now rules again on the changes that cut three paths of a vantage point off at one hop and found no event.
It does so on the cluster's clock, so that the shards speak together, at intervals that double. In a story with a black hole and eleven elections, no event came in 2 seeds of 2 before, and one comes in both now.

## On real routers

`incidents/paging.py` cuts off 60 paths on FRR, and counts a real Alertmanager's pages. Five to ten runs shared three cores.

| | Paged once, and resolved once | Seconds to the page | Had no event then |
|---|---|---|---|
| The catalog's leader is killed every 8 s | 10 of 10 | 26 to 39 | 8 |
| An upgrade from 0.4.0 begins 0 to 40 s into the outage | 10 of 10 | 25 to 50 | 5 |

Five of the upgrades ran one commit before the last. Another 25 runs on earlier builds all passed too. The rule was the same in each, so they say nothing of other rules.

## What stayed

Witnesses. A shard that loses its data loses the set with it, and nothing else knows the usual routes.

## Left

- A path counts from its first dark trace. One that is dark at its first trace ever has no usual route, and is now listed as that.
- The only sign of a destination that never answers may be its last router's silence. That takes an event, as before.
- A host that answers only TCP is not asked again once its route is dark. After an outage it ends in a `gap`, and holds the alert until it is removed.
- An outage that outlasts the history, of 30 days, became its paths' usual route, until [spells were stored](stored-spells.md).
- Without an event nothing is inferred, so a rule needs that many paths traced. That is slow where a round of all paths is.
