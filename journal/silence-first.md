# Tracing a relapse before all else

**Problem.** On five real servers, a black hole of 1,440 paths came back 29 s after its round had closed, lasted 25 s, and got no round or alert. Its paths stayed presumed back.
Three of its nine dark traces went to the closed round and five were ruled corrections, so the first guess was a rule about undone events. It was wrong: those fates came last, when no event had been found in time.

**Cause.** The record of probes showed that the vantage points' urgent queues had fallen up to 12 s behind. Two reroutes had begun seconds before, at a budget of 60.

- Each silent check had four or five like paths asked, at three probes each. At the rate that sifting allows, that is more than the whole urgent share, so a hole swamped the queue by itself.
- Those likes told nothing. Two are other vantage points' paths to the same destination, which are silent too if only a host is down.
- The trace then waited in a lane, which gets only what requests and urgent work leave.
- The check that confirms the silence joined the back of the queue.

**Decision.** A silent path that a lately undone black hole had is traced, and its likes are not asked. One such trace for each 200 probes of the budget goes ahead of all other urgent work.
**That mends the relapse only.** A new hole waited its turn until [every silence went first](holes-beside-reroutes.md).

## Each option by itself

The story is that of `busyhole_test.go`. These are the seconds until the second round is open, on ten seeds. The pool is away for the first 5, and the shards elect after 11.

| For every silence | Budget 30: mean | Worst | Budget 20: mean | Worst |
|---|---|---|---|---|
| Before | 17.2 | 36 | 24.7 | 53 |
| The confirming check goes ahead | 12.8 | 18 | 17.8 | 26 |
| No likes | 11.0 | 17 | 14.4 | 24 |
| The trace goes ahead | 9.8 | 10 | not run | |
| All three | 10 | 10 | 10 | 10 |
| The last two, but only once a silence has waited 3 s | 14.4 | 17 | 17.9 | 26 |
| That, and at once for a relapse | 10 | 10 | 10.2 | 11 |

The wait of 3 s took a new hole from a mean of 20 s to 18 at a budget of 30, and from 30 to 28 at 20, which was not worth its code. So only the rule for a relapse was kept.
Three more gained nothing: no likes while the queue is swamped, no test of a balancer while it is, and sighting an import that a chore finds dark.

## Why not every silence

That is the better fix, and it is [a patch](silence-first/every-silence.patch). All three changes were run once at full size, on `bad-day.yaml` with seed 67013:

| | Before | Every silence |
|---|---|---|
| The hole is shown | 12.5 s | 10 s |
| It is reached | 36.5 s | 30 s |
| False events and proofs | 0 | 0 |
| Most probes at a router | 3,229 | 3,786 |
| The depeering's undo | 15.5 s | not seen by the end |

With 50 vantage points the hole took 11.5 s either way. But the brief silences of every failing link are then traced too, and four tests failed:

- `TestEveryBlackHoleThatIsFoundLateHasAllItsPaths`, in 2 stories of 200. After a restart, roll calls had almost no samples. One origin became an event, and the hole a second. The patch lets confirming checks wait, and mends the grouping.
- `TestOneLinksFailureIsOneEventOnASmallBudget`. A rehash that the link caused was first sighted 9 s after it, which is too late for any tie. That is not mended.
- `TestALinkThatBecomesCheaperIsNotTakenForAnothersFailure` named the link as if it had failed. That was not traced.
- The fourth came from [a change to the prober](rationed-silence.md#a-ration-that-has-only-just-begun).

The rule that was kept is a part of what ran at full size, and has had no such run alone.

## What is left

An undo's looks can swamp the urgent queue too, and a roll call then sends no samples. Queueing tasks that lapse before the others, and counting only those as swamping, found 21 rounds of 21 of a flap against 20, with feeds and a budget of 24.
Without feeds it gained nothing in 30 rounds. Holding looks back while the queue is half full lost one of those. Neither ran at full size, and neither landed.

## Why a black hole still takes 9 to 12 s

One hole in a bad day of 50 vantage points, with four other events under way:

| Step | Seconds |
|---|---|
| Until the first dark trace has ended | 3.6 |
| A second's wait, the confirming check, and the way to the pool | 2.9 |
| The roll call | 3.2 |
| Until the event is shown | 1.8 |

A dark event is not shown for 6.5 s after its first trace, since a failed link is silent too until its routers have heard. So quicker steps could gain 1.4 s at most, and none was tried.
Going further means dating that wait from the first silent check, 2 to 3 s earlier, *and* shortening the steps. The bound of 0.2 s is one probe's, and one silence proves nothing.

## Three smaller faults

| Fault | Cause | Fix |
|---|---|---|
| A link in a tunnel that flapped every 10 s opened three alerts, with a hold of 5 s | A lull was measured to the next round's first sign, and such a round is shown several seconds after that. Twice the lull was still too short | It is measured until the round is shown. An outage with no event still goes by its first dark trace |
| Paths on a watchlist's 10 s waited 20 s while connections were reset | A lost order was given again only when it expired, after 10 s | It is given again once other results have overtaken it by 4 s. A story's longest wait fell from 17 s to under 14, and it was 12.8 s in one run of real servers under resets. A trace that takes over 4 s is now made twice |
| A foreign route's target that went dark with its route made an outage event at 12 vantage points | The planner knew nothing of who wants a destination | The change of an address that only an alert tracks is never put to the pool. An event that others begin can still take it. A filter in the rules was rejected: the target is untracked by the time that they may look |
