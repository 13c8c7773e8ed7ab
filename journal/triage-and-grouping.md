# Telling an event from everything that looks like one

*Replaced by [beliefs and causes](beliefs-and-causes.md) and [keys](keys.md).*

## The problem

With default noise, most of the changes that the watch finds are stale imports, balancers or rationed routers.
Nearly every bad run traced back to this rather than to inference: a false event formed, collected leads in the core, and
then swallowed the real one. Figures are single `eval` runs made while building.

## Stale imports

| Rule | What happened |
|---|---|
| Ask a few siblings | 11 false events in 25 s on 40 vantage points. With 2% stale, some sibling always agrees, and the event's own search then finds more |
| A hop that has never answered us was stale | Also took real changes, whose old route has many seldom-probed hops: recall 0.78 on a small failure |
| Other vantage points already take the new side | Missed a core link altogether: only two vantage points crossed it, and the others reached the detour from elsewhere |
| **Kept:** this vantage point's own tree has four times the paths on the new side; or an unheard hop that like paths do not cross | Both of those runs recovered |

A change that looks stale may still join an event that it fits, but it cannot bring leads or alter the cause.

## Balancers that pick packet by packet

Twenty replies in a row from the new route should pass a balancer once in a million times. False events kept coming, at
about one in each 36-second run at full size, and each guess at why explained only part:

1. The change had two zones, and the repeats tested the stale one. Stale zones are now taken out first.
2. The old hop had run out of replies, so only the new one was heard. Triage now waits a second and asks again.
3. Siblings counted towards the twenty even when half of them had stayed.
4. The path on trial was steady because it was stale, while its siblings crossed a real balancer. They are now asked again.
5. Once an event reported the paths, the watch skipped them, so the balancer was never learnt. A sample that flips is now tested.

We also suspected the simulator's random numbers, wrongly.

All five mend what a flip does once it is stored as a change. A trace stored one a quarter of the time that it crossed a
two-way balancer, since it asked the new hop only twice. Asking six times makes that about one in 60, for four more probes.
With no event at a quarter of the size ([`calm.yaml` and `noisy.yaml`](inference/tuning/)), false events went from 3 to 0
and from 23 to 20. It helps little in the second, where the old hop has often run out of replies. False events are fewer but not gone.

Learning too eagerly was worse. One trace during convergence marked core hops as balancers for good, and a route through a
dead link was then served as current. The independent check found it. We then asked for two sightings, and a later
check found two flaps of one link giving just that: 43 contradicted routes were served as current. A trace now only raises
the question, the TTL is asked 24 times more and must keep switching, and the mark expires. A third check caught routers that
converged through four hops in one second, which made three switches. Only a switch back to a hop heard before counts now.

## Silence

A router out of replies looks like a black hole, and probing harder makes it more so. Counting three silences as a change
gave 380 falsely verified paths in 100 s under bad conditions. Silence now only
supports an inference, unless a trace has lost its destination too. So black holes are reached but mostly not verified.

## Which event a change belongs to

An event's cause is what all its changes share. The first rule let anything that touched a young event join it. At full size
a background change is always young somewhere, and its 400 paths leave hops all over the core, so two runs of two lost a
3-million-path event to one. The rules that stand all lean towards splitting:

- An event is of one origin AS or wide, from birth. We first let the former grow into the latter, and it kept doing so on
  a path that two events had moved. Now a wide event forms beside it, and takes it in if most of its changes fit.
- Something far larger than an event, seen after it, is not part of it. A small event that suddenly grows gets a new id.
- Events merge into the larger, and not into one that was on show before the other began.
- A cause may miss one change in seven. While it had to be common to all, one stray change emptied it.
- An event a hundred times smaller has no say in the cause when it is merged. Once, a balancer's thousand paths replaced
  the cause of a failure of 3 million, which then took in 74,000 paths that had not moved.
- A change that only resembles a small event must first prove steady. At a quarter of the size with no event, that took
  the false events from 2 to 0.
- A small event waits 12 s beside a large one, since most duplicates were merged within seconds of being shown. On 30 events
  that took the duplicates from 87 to 35 and the false events from 13 to 6, while 21 were reached instead of 23. That run
  also held back every event of one origin for 4.5 s, which slowed hints and was taken out again.
- A wrong prediction is no second event. Treated as one, predictions alone grew a duplicate of 2 million paths.
- Nothing sizeable merges into an event that has been on show for 12 s. The failure of a detour was swallowed that way.
- A surge counts from the last calm, for 45 s. With 15 s, an event of 600 paths took in a failure of 480,000 by steps, since
  each lead had to be afforded first, and kept its old beginning.

The price is duplicates: the two directions of a link, or a policy change that converges slowly, often show as several
events. Splitting an event after the fact, by when each of its causes appeared, was not tried.

An event that was on show could be merged into one that was still forming, and asking for it then gave "no such event".
A full-size run met that. The other is now shown at once.

An independent check found that a report sent twice could make a second event, when the event that it named had been merged
in between. Reports now follow merges. It also found paths served as `changed` from an old route that was an undone event's
detour. We first made such paths merely inferred, but then their routes never became current. Now the old route is the one
before that detour, which is what the probe was held against.
