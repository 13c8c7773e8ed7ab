# Facts: doubts, moves and frozen rounds

*Partly replaced by [a second look](second-look.md).*

[What a shard stores](../internal/store/README.md) has the rules. This page says why they are so.

## The problem

At `78dd322` one label for each event and path served as the record, the work queue and the proof of freshness, and the planner
could overwrite it. Two bitmaps, `detoured` and `outdated`, had been added to patch what that let through. Six rounds of audit each
found another way past them. Seven small tests of the shard failed, and when the scorer began to compare answers with the true
routes, undone detours were current 12 s after their event had closed, and closed rounds gained routes.

Old and new routes were not stored at all. They were worked out at each read from the history, the catalog's latest view of the
event and every other open event, by some 100 lines of guesses about which trace belonged to whom.

## What constrains the design

- Applying an entry may not read rows, since a restart applies entries again over rows that already show them.
- A core link moves 3 million paths, 190,000 in a shard, and no entry should hold a shard for 50 ms.
- 120,000 confirmations a second must stay cheap, and there is no room for a time at each hop of 100 million paths.

## Doubts

A contradiction is a reply: TTL, hop and time. A suspicion is a set of TTLs and a time. A large report is one bitmap, and a path
gets a record of its own only when it is first probed.

**Order.** A confirmation can lift a doubt, so answers can be free of the order of saving only if confirmations are remembered.
Remembering all is out of the question. We keep 8 s of replies for each vantage point, and hold a late fact against those.
Beyond 8 s a doubt may be raised that a forgotten reply would have lifted, which costs a probe.
`TestAnyOrderOfTheSameFactsGivesTheSameAnswers` compares the shard with a 30-line rule that reads the whole story at once. It found
three faults in our first version: a return that was saved after its event had settled, a path that moved, came back and moved
again in one round, and a suspicion that lost its owner at settling. It uses traces that heard every hop. With carried hops the stored route
itself depends on which trace came first; each order then doubts what it must, but they need not agree.

The replies were first searched from end to end. The core link's benchmark gives all its traces one time, so none was ever
forgotten, and a change cost 100 µs there. A prober with ten times the budget would have met the same. They are now chained by a hash of the path.

**Which hops does a report put in question?** We tried three answers, with the planner of `78dd322`. The counts are `wrong_current`, and in
brackets the answers that were not current although true. One run each, at `0da6bdc` and `c79fac0`, so the brackets are rough.

| Hops in question | flapping-link | maintenance-night | policy-changes | flaps |
|---|---|---|---|---|
| the event's leads on the route; all if it has none, until a trace finds any change | 1 (8,747) | 3 (4,680) | 5 (9,556) | 1 (17,143) |
| all, and after the move is traced, those that the trace carried | 0 (8,538) | 5 (6,156) | 1 (10,595) | 0 (16,156) |

The third, the leads and everything after them, we only reasoned about: it cannot catch a path that keeps the lead and moves before it.
Leads alone failed in two ways. A remap found the move and carried a stale hop from further on. And a check of the lead cleared a path that
had moved elsewhere. So all hops are in question. That costs a full trace where a remap would give the route, and it is also less code.
One seed in 900 of the cluster simulation then had a trace straddle a lull of 0.2 s, with the old lead before the detour's hops. So a lead that a moved path keeps needs a second reply.

**What an undo doubts** grew by cases, until we saw their kind. First it was the ledger's paths whose stored route differs from their old one.
The scorer then found detours that the planner had ruled a correction, or not spreading, and never listed. We added, in turn, paths that left
the event's leads; paths that joined one of its detours; and changes that were still undecided. Each ended one case and the next run showed
another: a link failure shifts paths that cross none of its leads, and a shard may hold none of their detours. No likeness test can tell which
changes an incident caused. So its undo doubts every change since it began, whatever triage said. At 230 background changes a second, five minutes
are 70,000 paths, a second or two of the fleet's probes. Background events close 50 times a minute and cannot afford that; theirs doubts only
the paths that left their own hops, which an index from hop to recent changes finds.

With the new planner as it first stood, and each scenario's own seed:

| Scenario | `wrong_current` | `revised_answers` | Answers read | Not current | Of those, true |
|---|---|---|---|---|---|
| first-steps | 0 | 0 | 16,680 | 5,568 | 2,882 |
| flapping-link | 0 | 0 | 68,060 | 27,510 | 5,101 |
| maintenance-night | 0 | 0 | 74,025 | 45,453 | 9,118 |
| policy-changes | 0 | 0 | 134,338 | 57,215 | 12,216 |
| flaps | 0 | 0 | 260,865 | 112,107 | 21,416 |
| dual-stack | 0 | 0 | 214,870 | 120,956 | 30,034 |

The reads favour the paths of recent events. We fixed what these very runs showed, so they are no fair sample of other seeds. Drawn scenarios then
gave counts of 259, 29 and 16, nearly all black holes whose traces went dark a hop too soon, at a router that was out of replies. Believing a dark end only
at one of the event's holes left 96 of the 259, since the planner finds its holes by the same silence. So no dark route is current while its event is open, which left 5, 0 and 0.

Two kinds remained: a prober dropped a reply that came after its order had finished, and a trace made while routers converged could join two routes.
[A second look](second-look.md) ended both, and changed some of the rules above.

**Balancers.** A reply from another of a balancer's learnt hops used to be no evidence, which hid a real change among them for 15 minutes.
It now raises a doubt. We thought of lifting that when the stored hop is heard on any other path, which is free, but it would hide a change
of only some destinations. The price fell on the old planner, which watched such hops: 31% of its probes went on an eight-way balancer, where its test allows 2%.
A planner should not watch them.

## Moves

The old route must be at hand when a move is attached, and the history may not be read. So each path that changed lately has a *course* in
memory: its routes of the last 35 minutes. A move is only a proof and the time of the route before it, which picks that route from the course.
Copying routes into each move would have held them twice. Courses, proofs and suspicions are records in append-only blocks, so that
the collector has nothing to follow and a checkpoint copies nothing.

The shard does not take `changed` or `unchanged` on the planner's word. Without a probe to show, it stores the inferred state.
A proof could at first be 30 s older than the round, for the sake of a shard that saw a move early. On one drawn scenario that let in another cause's changes:
71 paths falsely verified and 52 wrongly current, against 0 and 2 without. But the planner never repeats a claim, so those paths then stayed inferred for good.
The shard now remembers the claim, and attaches the move when a proof comes.

One thing is decided while an entry is applied: the old route of a path that an earlier event had moved, and that nobody traced there, is
predicted then. Otherwise every small event that overlaps a large one would need a copy of the large one's detours, some 2 MB in each shard.
A release that changes the predictor must therefore not run beside the one before.

## Frozen rounds

| Option | Why not |
|---|---|
| keep reading routes from the history, at fixed times | a late trace, an import or a removal changes the past; and a page reads up to 31 days |
| write every page in the closing entry | about 9 µs a path, so 1.7 s for a shard's share of a core link |
| write the pages with the next checkpoint | replicas checkpoint at different entries, so what is in memory would differ between them |
| store the predicted new routes too | a minute of a core at each replica, for routes that few will read |

So the states freeze at once, and the pages of 256 destinations are written 1,024 paths to an entry. Anything that would change a path first has
its page written, so a reader gets the same answer before and after. (That made a result cost a page, and [now only its own path is frozen](long-holds.md).) `TestWhatWasAnsweredIsNeverRevised` found one gap in that: a bulk import that gave a
route to a path which was no longer tracked. Every closed round is remembered as a bit, so that no late update can open it again.

These are from `BenchmarkAPI` and `BenchmarkCoreLink` in `internal/lab/storebench`, with 100 million paths of which an event moved 2,845,000.
Each ran once, on 3 or 4 cores of a busy machine, with the client in the same process. Only the comparisons are to be trusted.

| | Open | Closed, and gone from memory |
|---|---|---|
| a page of 1,000 paths with routes, median of 100 | 12.4 ms | 11.2 ms |
| streaming all of them, traced | 17.5 s | 11.4 s |
| streaming all of them, predicted | 13.3 s | |

By the profile, a stream costs the server about 16 core-seconds and the client 5, and applying a confirmation costs 1 µs, a third of it in decoding.
A traced and attached move took about 315 bytes of memory, its new route included.

## The upgrade

Replicas stop with their checkpoints at different entries. Had the new rules been applied to the old log's tail, one replica would have kept a
`changed` that another had lost, for good. So entries of format 1 keep format 1's rules, faults included, and the first later entry converts the
state at the same place everywhere. Having the first leader send its own converted state was the other way; it needs an entry of tens of megabytes.

The test for that caught a change made the same afternoon in another package: `route.Diff` had learnt to see a router that begins to refuse packets.
**Whatever applying an entry calls is part of the stored format.** 3,000 drawn logs, each cut at four checkpoints, gave equal replicas; 25 are in `testdata`.

**Closed rounds.** That release stored no routes for them. It worked them out at each read from the history, the doubts that stood, the events that were open
and other vantage points' routes. We first read them from the history alone, with the new predictor, and the audit found 363 to 1,032 of some 55,000 items changed.
Old routes lost an earlier event's detour, so 44 `changed` paths got their old route as the new one, and some predictions stopped after five hops.

| Option | Verdict |
|---|---|
| Mend those cases in the new predictor | Not built. It would still predict otherwise, and an operator's post-mortem would change under them. |
| Write the pages at the upgrade | Applying an entry may not read the history, and a leader would have to log 30 days of rounds. |
| Keep the old rules, on the live doubts and events | Equal at the upgrade, but the old routes fall back as soon as the earlier event closes, as they did in that release. |
| **Keep the old rules and predictor, and file their inputs at the upgrade** | Chosen. It costs one row, and 700 frozen lines that can go once no directory of format 1 need open. |

Three runs of `facts/overlapping.yaml` gave the release's answer for every path. The third is in `testdata`, and its test then closes the earlier event and traces every path anew.
The audit's seed 9304 had found 1,032 items changed. At `2ecc8a1` it finds 15 of 58,791: five events at three servers, each alike but for the API's new field `rounds`.

The samples were made in a checkout of `78dd322`. `facts/stopped_server.go.txt` reads the directory that its `bench --shards 1 --keep` left after
`facts/stopped_server.yaml`, or `facts/overlapping.yaml` with seed 3, and `facts/drawn_logs_test.go.txt` draws the logs.

## Long holds

Removing a destination rebuilt every tree of the shard in one entry, 661 ms. Hiding the path and rebuilding later would have been quicker still, but
planners read the tree, and would have gone on probing it. An entry now rebuilds one large tree and says that it is unfinished, and the server sends it again.
The work is the same, but results and reads get a turn between trees.

Addresses are still never freed. Thirty days of rows refer to hops by number, and clients are promised that a destination's number never changes.
