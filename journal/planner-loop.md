# Sharing a planner's time between orders and decisions

## The problem

Six changes that each passed `eval` [did worse together on real servers](full-size-runs.md#roots-one-queue-the-cap-and-ranked-candidates-together-worse-on-real-servers).
We ran `bad-day.yaml`, seed 66002, again with profiles. One event of five was reached, one was never shown, no undo was seen, and 127,117 paths were unaccounted for, behind changes that had been pending for 30 s.

A server's planners took 1.6 cores, of which 1.1 went to making orders and 0.1 to deciding. The probers used two thirds of their budgets, and sent 4 probes a second each for reach, where `d2581d1a` had sent 70 to 80.

## The question for a machine that runs nothing else

Is the loop itself the cause? One pass made orders for every prober that had asked, and only then came one decision or one answer from the pool. The whole pass had one reading of the clock, so the cap gave it 0.2 s of allowance however long it took.
If a pass takes a second or more, a roll call cannot get its several exchanges within its 4 s. That takes one machine of 32 cores, and a full-size run with only the loop changed. The same machine then checks each batch of changes to the planner.

On that machine the load and the servers together left 10% of the cores idle, and the audit did not finish. So the next question takes seven: do servers with 8 cores of their own keep up, once the search is cheaper?
