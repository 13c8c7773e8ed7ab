# What an event did

`event N` said "Moved 500 paths" when 498 of them were unreachable. Only alerts and the page knew better, from a sample of the paths' routes.

## Where the harm is counted

| Option | For | Against |
|---|---|---|
| A bitmap of unreachable paths in each ledger | exact, and free to read | most new routes are predictions, which change with every trace. The leader would have to predict every path again and log the difference. Not built |
| The event's own word: its cause is a black hole | free | one failure reroutes most paths and cuts off a few, and those few are the ticket. Not built |
| Read a sample when asked (chosen) | one code path for lists, alerts and reports, so they agree | an estimate past 3,000 paths, and a read of the shards for each event listed |

Effects are asked for by a flag, so that programs which poll pay nothing. A server keeps each until the event's counts move, and a list that has worked for a second ends its page there.
The text says "about" where it is an estimate. Who is hit is not sampled, since one heavy destination among a million paths is just what weights are for.

## Did everything come back?

The first version compared each path's old route with its present one. In a run with a flap and then a black hole further on, the flap answered "no: 82 on other routes", though all had
returned a minute before. Now a path that is not on its old route has its history read, and counts as back if it ever was. A maintenance window still asks about the present, until the
count reaches zero, since its question is whether the work is done.

## What a window excuses

A window on one router silenced a black hole on the next, because the last hop that answers is a suspect. Naming causes better would not cure that: from outside, a router that drops packets
and a dead link after it look the same. So place no longer decides alone. In a window a rule counts only the unreachable paths, and work that is meant to cut paths off must say so.
An event that outlasts its window is judged like any other. That pages for a change that was meant to be permanent, if the window ends within the 30 minutes before it settles; the other
mistake, silence about a drain that was never undone, costs more.

## An Alertmanager that was away

Alertmanager takes states, and tells nobody of an alert that is resolved before its `group_wait` is over. The old code knew that for one case, an event that ended while no server led. Now each alert records which
Alertmanagers have not accepted it, and one that accepts it late sees it fire for two minutes. One that was prompt sees its true end, so that nothing changes on a good day.
