# Sharing a planner's time between orders and decisions

## The problem

Six changes that each passed `eval` [did worse together on real servers](full-size-runs.md#roots-one-queue-the-cap-and-ranked-candidates-together-worse-on-real-servers).
We ran `bad-day.yaml`, seed 66002, again with profiles. One event of five was reached, one was never shown, no undo was seen, and 127,117 paths were unaccounted for, behind changes that had been pending for 30 s.

A server's planners took 1.6 cores, of which 1.1 went to making orders and 0.1 to deciding. The probers used two thirds of their budgets, and sent 4 probes a second each for reach, where `d2581d1a` had sent 70 to 80.

## The question for a machine that runs nothing else

Is the loop itself the cause? One pass made orders for every prober that had asked, and only then came one decision or one answer from the pool. The whole pass had one reading of the clock, so the cap gave it 0.2 s of allowance however long it took.
If a pass takes a second or more, a roll call cannot get its several exchanges within its 4 s. That takes one machine of 32 cores, and a full-size run with only the loop changed. The same machine then checks each batch of changes to the planner.

On that machine the load and the servers together left 10% of the cores idle, and the audit did not finish. So the next question takes seven: do servers with 8 cores of their own keep up, once the search is cheaper?

## What we found

**The loop was not the whole cause.** `eval` of the same seed detected all five events within 12 s, but its planners took 4,050 core-seconds. Three servers could give theirs 1,350 at most.
So the planner was three times too slow, and the loop turned that into wrong answers where it should have cost only time.

| Seed 66002, one run each | Between decisions | Between calls to the pool | Result |
|---|---|---|---|
| `aa9754b6` | not measured | not measured | 1 of 5 reached, 127,117 paths unaccounted for |
| Orders in slices of 10 ms, alone | 8.3 s | 3.1 s | **Worse:** none reached, a pause of 34 s, 26,335 unaccounted for |
| And no seats, turns of 10 ms on half of the cores, and the first savings in the search and in new routes | 1.15 s | 4.5 s | The audit did not finish. Reads took up to 26 s |
| And all that follows, with more savings in the search, on seven machines | 0.17 to 0.5 s | 0.3 to 1.0 s | All five found, and no wrong answer. Two had a precision of 0.98, so 3 were reached |

The first three rows had one machine of 32 cores for servers and load, and the second and third a slower one than the first. The last row also has cheaper messages. So the rows show what went wrong, and do not give each change's gain.

Forty dumps of each server's goroutines showed where the planners waited, which CPU profiles had not:

- **Seats made a convoy.** Only two shards of a server could decide at once, so that the others would make orders. A seat was taken when a decision fell due, and held while its shard finished whatever it was doing, such as a roll call of seconds. Nobody else could decide meanwhile.
  The seats are gone. Each shard now gives orders at least as long as its other work took.
- **Turns favoured the work that paused least.** A planner gave up its core at the first pause after 1 ms. Results and roll calls pause often and got 1 ms, while one call for orders kept the core until it was done. Turns are now 10 ms for all.
- **`select` chooses at random.** A busy loop always has results waiting, so the pool's answer waited for about three passes. Answers are now taken first in each.
- **A slice was counted in work, and a prediction counted for too little.** A decision took up to a second. The slice now also ends after 40 ms by the clock. `eval` has no such clock, and still repeats exactly.
  The youngest event always had the slice first, and so did an event's first site. Both now take it in turn when it has run out.

## Predictions when a site is gathered

A site on an earlier event's detour must know which of that event's paths cross it, and predicted each one, often twice. That was 247 of 760 core-seconds of planning in the third run.
We first meant to keep predictions from one site to the next. Counting them in a run of 50 vantage points showed that this would save little:

| Predictions | For distinct paths | For distinct origins, at each site and vantage point |
|---|---|---|
| 422,890 | 341,171 | 43,600 |

So paths whose old routes are the same up to their last AS now share one, unless the site lies in that AS or the path has had a probe. On the last row's servers gathering took 0.47 cores each, against 0.69 in the third row, where it was starved and never finished. With seed 6 it took 0.08.
About a third of what is left is the book's model, which is rebuilt after each new trace.

## A wrong guess

We suspected the hop cap, since so few probes went to reach. `eval` has the same cap, and sent many times more. The cap only made it worse, by giving a long pass 0.2 s of allowance.

## Failovers

Probers' calls, Raft's transport and the loop have all changed, so one more question needs an idle machine of 32 cores: does `failover.yaml` still keep every promise, and reach its link?

One run of seed 67200 at `ab21c57d` broke no promise, repeated no probe and gave no wrong answer. The link was reached in 9.8 s, and its undo seen in 6.8.
It missed the aims for a failover: the longest pause was 3.6 s, and probers waited 11.6 s for orders when the leader was paused. 3% of reads were refused. The simulator once replied 0.9 s late, so strictly it does not count.
