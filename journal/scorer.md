# The scorer records now and judges at the end

## The problem

Every share depends on which true event a reported event is credited to, and that is not known when the event first
shows: it may have a few dozen paths then, and three million a few seconds later. The scorer also has to keep up with two
polls a second while `eval` aims at ten times real time.

## What was chosen

A poll stores only how each account changed, as bitmaps. At the end each round is credited once, and each vantage
point's changes are replayed beside the network's log, with a few bytes of state for each destination. Crediting anew at
every poll was considered and not built: one event could then count for two causes in turn, and whether a probe backs a
claim cannot be judged during a `bench` run, whose log is in another process until the end.

On 40 vantage points with an event of 1.04 million paths, 100 s long, following the accounts took 0.46 s of CPU and the
replay 1.35 s, of 76 s for the whole run. Reading 2,000 sampled routes took 2.3 s, or 33 ms for each second of the
event, all on one core while the simulation stood still. Three overlapping events would have used up the whole 100 ms
that a virtual second may take, so the sample is now read in 16 parts at once.

## Which paths are an event's?

An event is false if over half of its paths never changed, but its paths come and go. There were three candidates.

| An event's paths are | Objection |
|---|---|
| those at its end | an undo takes them away one by one, so the last few decide |
| each weighted by how long it was reported | a wild claim is free if it is taken back quickly, though it woke someone |
| all that it ever reported | one bad second marks a good event as false |

The last was chosen, as the only one that cannot be played. It bit in the very first run of `small.yaml`: the event
reported 10,809 paths at 10 s where 3,000 had moved, was above 99.9% precise from 45 s on, and counted as false, with
8,986 of 12,182 paths unmoved. A false round stays credited to its occurrence. Otherwise the worst over-reporting would
drop out of `precision_120`.

## Wrong guesses

- **Evidence for background events.** A path served as `changed` first needed a probe no more than 10 s older than the
  event's first sign. That gave 6 `false_verified` on `small.yaml`, and 3 with `dtrack`. All were stale or background
  paths that had been measured earlier and were taken into an event later, so the probe was real and so was the change.
  Such paths may now rest on any earlier probe, and both counts went to 0. Paths that never changed may not: the 38 on
  `core-link.yaml` with `sweep` stayed.
- **Paths with no change in their history** were taken to have had their present route all along. With `routes: none`,
  a path discovered after a zone was detected then counted as dropped from it. The audit now reads first routes too.
- **Reading a ledger** resent every shard's numbering of destinations, 4 million strings at full size. Making those
  strings was 19 s of CPU in a run whose 100 s of probing took 67 s. The API got `no_numberings`.

## What the zone audit cannot show

Paths that cross a zone at a hop which no event follows are `not_spreading` by rule, so for them the product has only to
apply its rule, and the audit can only count that it does. The check with teeth is on an event's leads. On the first run of the
planner it found 267 paths left out of a ledger because another event predicted them to be elsewhere, and
later those whose lead was the destination itself. A product that names too few leads passes the audit, and loses on
`reach_s` instead.

## Checked against the definitions

Every score was read beside its definition once more. Four were easier than that, and are mended. On five small runs of the planner no count moved.

| Was | Now |
|---|---|
| `wrong_current` passed over stale imports and background paths, unless a probe had contradicted them. Only shares leave those out | they count. A first try also counted stale imports that happen to look like an event's detour, 1 to 3 a run, which nothing could have known |
| `false_unchanged` passed over stale imports | they count |
| Only an undone event was taken as closed | a settled one is too |
| Of a true event's zones, only hops that the product listed as leads were audited, beyond a sample of 100 changes | each other hop is too, by the account of the change that first left it. That checks 1.4 to 3.2 times the paths |

These departures stand.

| Departure | Direction | Why |
|---|---|---|
| An occurrence that is already undone earns credit only by paths that none in force affects | easier | else a few wrong paths hand a flap's round to an earlier, larger one. The plain rule, with ties to the later, gave the same `reach_s` for all 65 occurrences of `flaps` on five seeds |
| Paths that a round passed to another event count for that one alone | either | the definition does not say which moment's paths are meant |
| A route labelled as measured is judged on being true, and not on having been traced | easier | not built |
| Routes, freshness and closed rounds are sampled, and a hop that is no lead is audited at two vantage points | easier | cost |
| `deferred_120` is a share of the ledger | neither | the audit checks the ledger against the zones |
| `false_verified` wants a probe since the event began, `duplicates` counts merged events, and a false round still costs precision | harder | above |

## Memory

A full-size `eval` peaked at 14.8 GB with Go's default collector setting and at 9.9 GB with a target of 30% growth, for
432 s of CPU against 423 s. The heap is mostly tables without pointers, so `eval` uses the lower setting.
