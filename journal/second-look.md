# A second look: when a traced route may be called current

[What a shard stores](../internal/store/README.md#when-a-route-is-current) has the rules, and [facts](facts.md) the model under them.
This page says why one trace is no longer enough, and what else was wrong at `f3b9296`.

## The problem

`wrong_current` was above 0 in 5 of 20 scenarios. [`flap.yaml`](second-look/flap.yaml) shows it in six seconds: it has few paths,
so the scorer reads nearly all of them, and routers switch 14 times. Seeds 1 to 120 gave 104. We printed every probe, result and doubt of
some 25 of those paths. They were of five kinds.

| Kind | What happened |
|---|---|
| A joined route | A trace heard some hops before a router switched, and some after. |
| A joined confirmation | Checks lifted a doubt hop by hop over 20 s, some in the lull of a flap and some on its detour. |
| A lost home | An undo doubts the hops in which the stored route differs from the one before the event. A long flap had pushed that out of the path's eight remembered routes, and a detour stood in for it. This was the refused detour whose cause was not found. |
| A detour that no undo reached | It was traced just before the event's first sign, or it belonged to a background event and left another hop. |
| A dropped reply | A remap ended with a probe in flight, whose reply contradicted a hop that it had carried over. |

Two more showed once each. Two traces in a row went dark at a router that was only out of replies, so a newly dark route is now never current.
The other was in `quiet.yaml` at full size. A trace took a per-packet balancer's other way, and only the first differing hop was doubted. A check found that one again, though the stored way had changed behind it.

## Joined routes

| Option | Verdict |
|---|---|
| Doubt the traces of an event's first seconds | Not built. Many cases were traced during the undo, while the event was still open, or before any event was known. The shard learns of a switch seconds after it would have served the route. |
| Have the prober ask more hops again | It already asks the first surprise and its neighbours. Which hops are stale depends on the route that comes next, so only asking all is sound, and that would slow the traces that find an event. |
| Trust a new route whose links other paths have shown | Not built. It needs a table of links in the replicated state, and passes a join of two zones that are each well known. |
| **A new route is in question until its measured hops are heard again** | Chosen. It needs no notion of when routers switch, and the planner takes the second look when it has budget. |

We expected it to double the cost of routes. It does not: most moves are found by a remap, whose carried hops already needed a second trace.
A route that the path has surely had needs no second look, which spares every return.

It also let a guess go. The shard used to work out whether a trace from before a report had found that very move. Now a report is answered only by a later trace.

Two traces can still be joined alike. We saw that once, 18 s apart, when one met a link's return and the other its next failure.

## What failed on the way

- **Withholding at read time.** "A reported path is not current on a trace from before the round" was right, but left no hop in question, so the planner never
  traced the path. Its tests caught that. Whatever keeps a route from being current should be a stored doubt. The exceptions are routes that no probe can make safe.
- **Doubting every hop that any remembered route lacks,** at each undo, needs no guess about the route before. But a late trace never enters that memory, so
  answers would depend on the order of saving. It is used only where the first route may have been dropped.
- **A trace renews a route's time though it carried some hops,** and a background change may hide behind those. Doubting them after every trace of a reported path would never
  end at a router that is short of replies: a full trace spares it, and a remap there carries the rest. So they were doubted again only once the last doubt was worked off. That [let wrong routes through](#what-a-trace-vouches-for), and is gone.
- **A claim that was not checkpointed** made replicas differ, in about one seed of 1,500 of the cluster simulation. It now compares the replicas' doubts and counts.
- **Replies were kept for 8 s,** and the promise is about 10. A reply from 9 s before a remap contradicted a hop that it carried. They are now kept for 11.

## Figures

The first fixes, with the same planner and scorer on both sides. The 20 scenarios are 18 drawn ones of the two smaller sizes, `flaps` and `dual-stack`.

| | `wrong_current` | Answers not current | Of those, true | Share reached |
|---|---|---|---|---|
| `flap.yaml`, 120 seeds, `f3b9296` | 104 | 9.65 million | 3.97 million | 0.67 |
| the same, `175175f` | 1 | 10.61 million | 4.76 million | 0.67 |
| 20 scenarios, `f3b9296` | 10 | 3.15 million | 1.13 million | 0.64 |
| the same, `175175f` | 0 | 3.20 million | 1.20 million | 0.69 |

We fixed what those seeds of `flap.yaml` showed, so they flatter it. The scorer then began to judge paths that background change had touched too, and 60 new seeds gave 19.
Making an undo's doubt wait for a trace brought that to 4, for 7% more true answers that were not current.

## The runs after the second look

All are of `aae89a9`, and none was repeated. The `bench` runs shared 8 cores two at a time, which overloaded them.

| Run | Counts that were not 0 | Answers read | Not current | Of those, true |
|---|---|---|---|---|
| `faults.yaml` without `cut_link`, seeds 1 to 10 | **`wrong_current` 1,** on seed 6. Seed 2 does not count: its simulator replied 252 ms late | 1,154,062 | 599,680 | 141,441 |
| `faults.yaml` with it, seeds 1 to 10 | **`false_undone` 1,** on seed 2, for an event of 24 paths | 1,201,611 | 591,855 | 157,732 |
| `flaps` | none | | 187,615 | 77,983 |
| `dual-stack` | none | | 134,746 | 44,212 |
| `small` and the four small shipped scenarios | none | | 165,382 | 47,617 |
| `flap.yaml`, 100 new seeds | **`wrong_current` 9, `false_verified` 9, `false_undone` 3** | | 8.26 million | 3.68 million |
| The simulation, seeds 1 to 10,000 of each workload | **seed 2869** of the product's | 8.74 million | 2.91 million | |

- **Seed 6** served a detour that was traced at 32 s as current at 84 s, 14 s after its event had closed. The run kept no data, so the cause is not known.
  It looks like two cases in `flap.yaml` that we did read, in which the stored route had been the detour all along, so that the shard never saw the path change.
- The other cases of `flap.yaml` that we read, on earlier seeds, were of two kinds. An event had stayed open through an undo, or held two causes. Or a background change lay behind a hop that a remap had carried.
- **Seed 2869:** a trace from before an event began was saved after the event's paths had been gathered. Its path had no state when it was read a moment later, though the event showed as complete.
  The shard now lists such a path as it saves the trace. Seeds 1 to 3,000 then passed; the rest were not run again.
- At full size, on an earlier commit, `quiet` had `wrong_current` 1, which is the balancer's case above, and `storm` had `false_verified` 6.

## What a trace vouches for

At `d1e3b89`, seeds 1 to 120 of `flap.yaml` gave `wrong_current` 20, on ten seeds, and `small.yaml` gave 1. We followed 12 of those paths probe by probe,
and 7 more that were left after the first fixes.

| Kind | What happened | Rule now |
|---|---|---|
| A detour with no change | A stale import, or an earlier round, had stored the detour already, and a trace during the event confirmed it. An undo looked only at changes. | An undo doubts every path that was traced during its round, unless it is `changed`. |
| A remap that renewed an untrue route | It carried a hop that background change had moved. An earlier doubt was still being worked off, so the hop was not doubted again. | Every trace of a reported path leaves what it carried in question. |
| A check from the other side of a flap | A trace carried the flapping hop while it was away, and a check heard it in the next round, 4 to 17 s later. | A hop that has been seen to differ must answer within a second of the trace. |
| A doubt that the undo lifted | A `changed` path's trace had carried hops. The exception for inferred paths cleared those too. | It no longer does, if the path is stored on its detour. |
| A trace from while the event formed | The shard had the report, and a trace answered it, up to 3 s before clients were told. | The report's doubt is raised again when the event is shown. |

| Tried, on seeds 1 to 120 | `wrong_current` | True answers not current, of 17.7 million read |
|---|---|---|
| Nothing | 20 | 4.52 million |
| Doubt the carried hops after every trace | 6 | 4.61 million |
| And doubt at an undo each path that drew a differing reply; every carried hop within 6 s | 2 | 6.12 million |
| Doubt at an undo each traced path instead; only hops that have differed within 6 s | 4 | 5.12 million |
| The same, within 1 s | 1 | 5.18 million |

- We had feared that doubting the carried hops every time would have paths traced for ever. It costs 2%.
- Remembering which paths drew a differing reply took a new table in the checkpoint, and missed a detour that no reply had ever differed from. The time of the last trace is stored anyway.
- A deadline for every carried hop is the sounder rule, but a trace spares the first hop and rationing routers, and the planner seldom checks them in time. Having it queue that check at once made no difference on 60 seeds.
- A deadline of 6 s let two flaps through, at 4.5 and 4.6 s. One of 1 s costs hardly more, since most such hops are traced again either way.
- The first version knew a flapping hop only from the path's traced routes. Of 140 new seeds, one had a hop that only checks had seen flap, so a contradiction now counts too.

One gap is left by design: a carried hop that was away during the trace, is back for the check, and has never been seen to differ.

That last rule had a path traced for ever, since a trace spared the very hop in question. `TestLoopThatHealsOntoADetourIsNoUndo` caught it, and `521cb75` has the trace ask such hops.

### The runs after it

None was repeated. The `bench` runs shared 7 cores with the simulation, and reached 14 of their 20 events. The other 16 of the 20 that were planned were not run.

| Run | Commit | Counts that were not 0 | Answers read | Not current | Of those, true |
|---|---|---|---|---|---|
| The simulation, seeds 1 to 10,000 of the product | `2ecc8a1` | none | 8.81 million | 3.07 million | |
| The same, of the plain workload | `521cb75` | none | | | |
| `bench` of `faults.yaml`: seeds 2 and 6, and 1 and 2 with `cut_link` | `2fc362b` | none | 469,745 | 199,528 | 49,643 |
| `eval` of it, seeds 1 to 7 | `521cb75` | **`false_undone` 1,** on seed 7 | 897,330 | 453,134 | 109,274 |
| `flaps`, `dual-stack`, `small` and the four small shipped scenarios | `521cb75` | none | 812,311 | 434,225 | 126,827 |
| Six small drawn scenarios, 203 to 223 | `2fc362b` | none | 1.44 million | 981,013 | 295,034 |
| `flap.yaml`, seeds 301 to 400 | `2fc362b` | **`false_undone` 6, `false_verified` 55** on 3 seeds | 14.69 million | 9.20 million | 4.43 million |
| `flap.yaml`, seeds 401 to 500 | `0cbc50e` | **`false_undone` 1** | 14.65 million | 8.84 million | 4.19 million |

- Seed 6 of `faults.yaml` did not fail again even before these fixes, so its cause is not proved. What was recorded of it fits a detour with no change.
- `false_undone` and `false_verified` are the planner's, and were as common before. In the cases that we read, the flap and the lasting failure had become one event, which the flap's undo closed.
  In seed 7 a side event held 20 moved paths among 167 that had never moved.


## Proofs and merges

`false_verified` had two causes, both in grouping.

- An event was merged into one that began later, and brought its proofs. The shard can neither keep those, which are older than the event, nor drop them, which
  revises an answer. So an event that was shown before another's first sign no longer joins it. One that was never shown does, and its early proofs become claims.
- An event forms on one cause, and a later cause then fills it. Its early paths did change, and a probe did show it, so the shard is right. Counting only proofs from after
  an event is shown would end this for any planner, but would void the first seconds of every large event's probes.

`false_unchanged` was a path that one event had moved, unseen, and a second had moved again. After the first one's undo a trace found the stored route, and the second called it unchanged.

The two `revised_answers` at full size did not recur, and their cause is not proved. We found two ways for a merged event's path to be in no event, and closed both.
A reader heard of a merge at once, however far a shard lagged, and that run had a pause of 58 s. And a reader missed a new event's ledger if another entry of the catalog had a later time than its opening.

## The simulation's own faults

| Seed at the time | What it was |
|---|---|
| 221, 4231 | The check took the route round the link for every event's detour, also where the event was the link's return. |
| 1207 | It judged a shard that it had read first by a later word of the catalog. A client makes two calls, and now it does too. |
| 951, 20537 | Counts were taken to have stood still if two reads found them alike, or if they were zero. It now follows every entry. |

It also found a real fault below the shard. A snapshot carries its sender's latest rows beside an older checkpoint, and a read that was waiting from before could meet a row that named an unknown hop.
