# False events, and probes that routers drop

## The problem

With bad noise and no event, a full-size `eval` showed 66 false events in ten minutes, and rate limits dropped 26% of its probes.
The targets are none and 5%. Ordinary networks had 5 to 13 false events a run.

Every figure is one run, and any change sends a run down another course: the same code can differ by two false events and two
points of drop. "Quarter" is [`noisy.yaml`](inference/tuning/noisy.yaml) with `--shards 4 --hop-cap 250`.
"Full" is [`bad-noise.yaml`](noise/bad-noise.yaml), 200 s at full size.

## How we knew

A throwaway build tagged each probe with the code and event that sent it, and held each shown event's first change against the truth.
At a quarter of the size, over 100 s:

| Sent by | Share of all probes | Dropped, as a share of all probes |
|---|---|---|
| False events | 45% | 20.7% |
| Background events | 14% | 4.5% |
| Triage | 14% | 2.7% |
| The watch | 24% | 0.4% |

So the two targets were one problem. False events flooded routers, and the silence made more false events. They had four causes:

| Cause | How it got through |
|---|---|
| Stale imports that share a detour | They are neighbours in the tree, so the siblings had "moved" too. In one later run, 33 of 43 shown events had no real change at all |
| A per-packet balancer beside a small event | Half its paths seem to make the event's own move. Only one of several ways into an event tested for that |
| A balancer whose old hop is out of replies | Only the new hop is heard. One trial passed with 34 replies and 29 silences |
| Several routers out of replies before a silent destination | Siblings were asked at the first lost hop, a busy one, and their silence alone proved the black hole |

## What each step did

Each row includes those above it. The steps within a row were not measured apart. Cells give false events and the share dropped.

| Step | Quarter, 100 s | Full, seed 77 |
|---|---|---|
| Start | 10; 29% | 35; 27.5% |
| Silence counts against a trial; dark siblings are asked at the far end; traces teach the throttle and spare rationing hops | 6; 13.4% | 19; 13.3% |
| A small event proves each new swap; a hop's allowance follows its rate of replies | 3; 10.3% | 20; 12.1% |
| Small events get a tenth of each allowance | 5; 8.1% | |
| The routes between a zone's ends vote on it | 1; 3.7% | 8; 7.1% |
| More votes, pooled over several paths | 0; 4.0% | at least 7; 7.2% |
| Every way into a small event needs the proof | 0; 3.6% | 1; 3.7% |
| A dark route with no destination to lose needs more siblings | | 0; 3.7% |

Seed 77 turned out to be kind, so the rest was measured on two others.

| Step | Seed 78 | Seed 79 |
|---|---|---|
| About as above | 0; 7.6% | |
| An event is held up for the probes that its traces lose | 5; 7.4% | 4; 4.7% |
| That is taken out, and an event of one origin infers later (`ef5bac3`) | 1; 6.6% | 0; 5.3% |
| A small event's traces ask twice, not three times | 2; 5.3% | 2; 4.7% |
| At `78d544a`, with the roll call and the survey | 0; 7.8% | 0; 6.1% |

Seed 77 ended at 0 and 3.9%, `calm.yaml` at 0 and 0.6% (from 1 and 2.2%), and `noisy.yaml` over 200 s at 2 and 8.0% (from 19 and 31%).
With `--without survey` the last is 2 and 5.1%: stale imports make 32 of a large origin's destinations seem to have moved, and all its paths were then surveyed.
One origin is now surveyed only if it moved at many vantage points, which gave 5.0% (`015b1ae`).

The scenario kept for reporting gave 2 and 6.5% at `ef5bac3`, 1 and 5.8% at `78d544a`, and 5 and 5.9% at `a6ae692`. **Both targets are still missed there.**
The first of those runs prompted one change, that old small events trace their panels less often.

## The cost to real events

| Events | Commit | Reached | Quartiles of `detect_s` | False events | Dropped |
|---|---|---|---|---|---|
| The [48 tuning events](inference/tuning/) | start | 34 | about 4.4, 9, 14 | 9 | 1.5 to 4.0% |
| | `ef5bac3` | 33 | about 4.6, 9, 13 | 4 | 1.0 to 3.1% |
| | `78d544a`, with other work on reach | 35 | about 4.8, 9, 13 | 0 | 1.0 to 3.0% |
| 48 small ones: [`smalls.yaml`](noise/smalls.yaml), seeds 402 to 404 | start | 41 | 9, 13, 20 | | |
| | about `20557b8`, without that work | 41 | 9, 12, 23 | | |

One event is lost. `reweight-small` of `internet-2.yaml` reshuffles 584 flows over about six equal links. Each old stretch then has a sixth
of the routes, which the votes cannot tell from stale imports, and no link is emptied. It was found after 49 s at the start, and in one of six runs since the twins got a vote.
[Asking the twins only where a zone has few routes of its own](noise/fewer-twin-votes.patch) found it again, after 49 s, but seed 77 then had 1 false event and 5.8% dropped.

If a failure's only telling router answers 10 probes a second, the event is shown after about 7 s, as before, but in 8 of 20 small test runs after 12 to 18 s.

## Wrong guesses

- **"The watch floods routers."** It lost 0.4 points of 29. Its rule to skip rationing hops by chance only left rare links unwatched, and is gone.
- **"Shards must share what they learn."** Each sets a hop's allowance to the rate at which it is answered. Those rates add up to the router's ration
  over all shards and addresses, with no message sent. Sharing might still shorten the learning, and was not tried.
- **"Slow an event down while it loses probes."** It then had too few samples to check its inferences, and false events went from 0 to 5. Hardly fewer probes were dropped.
- **"Silence is always against a trial."** On the detour of a large failure the new hop is swamped too, and a test of that failed 9 times in 10.
  A wholly silent round now counts for nothing, and other paths may stand in for the repeats.
- **"A rare old side is stale."** Behind several per-flow balancers every stretch is rare, and a fifth of real changes were outvoted.
  In 52 of 57 of those no stored route between the zone's ends had the new side, so that is now required.
- **"One steady path proves a swap."** A stale import keeps to the very hop that its neighbours get by turns. It takes two.

## What is left

- Most remaining false events are wide ones that begin on stale imports behind a per-flow balancer, and infer a thousand paths or more from their first samples.
- About two thirds of the remaining drops are background events' checks and traces.
- Once, two paths were falsely verified, when an event reopened within a second of a trace. It was not seen again in some forty runs, and the cause is not known.
- The stricter rule for dark routes, and the votes on rare hops, have no test of their own. The planner's test network has no silent destinations and too few vantage points.
