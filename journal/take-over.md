# Running the model in the planner

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

[The model](switches.md) had only listened to recordings. This is how it came to run in servers, and what that cost.
What it concludes, and how the search uses it, have entries of their own.

## Cut first

The plan had been to hand the model one question at a time, with the old planner answering the rest. We cut instead: triage, roll calls,
inquiries, the panel and the pool's events went in one commit, on a branch, and their successors were written side by side.
The old parts all read each other's state, so each step would have needed a bridge that the next step deleted.

The price was that nothing could be measured alone. When all parts had first landed, 78 of the planner's 167 stories failed.
They proved to be the quickest way to find real losses: one takes about a second, and a drawn scenario minutes.

## Where the facts live

| Option | Why not, or why |
|---|---|
| A new leader reads the history | That has traces and no checks, so it knows who moved and not who stayed |
| Every follower runs the whole model | Three to five times the work |
| **Every replica keeps a plain backlog of facts, and the next in line runs the model** | Chosen. Appending is cheap, and any replica can still lead, a little later |

Only the last was built. The backlog grows by pages that never change, so a checkpoint writes the new ones, and a restart loses nothing but the watch's confirmations.
A result does not say what it was for, so the watch's orders have even ids.

The leader files facts from the same backlog as a successor does. That also closed a race: the shard applies entries while the planner pauses,
so a stored route can be newer than the last finding that the planner has had. Each trace is therefore kept beside the route that it replaced.

## How the switches travel

They go through the catalog's log, and not in the pool's reply. A planner then has an event's switches no later than the event, and
a shard that cannot reach the pool still hears of them.

The catalog keeps the news as it came. Had it kept a board, the model's code would run as entries are applied: a bug there would stop every replica at the same entry,
and a better model would change what an old log means. The stories met two panics in the model within the first hour.
So that the log does not grow, the pool writes a summary whenever the news since the last is half its size. On drawn seed 2003 the catalog held 1 to 1.6 MB
after three minutes, with five items of news a second.

## Elections

Drawn seed 2003, with all 16 shards and the pool given a cold leader every 37 s (`take-over/elections_test.go.txt`), beside the same seed undisturbed:

| | Reached, of 10 | Events shown | `false_verified` |
|---|---|---|---|
| No elections | 6 | 18 | 0 |
| Elections | 8 | 26 | 33 |

One seed says nothing of reach. It did show a new pool merging an old event into a new one, which dated the round back.

Six seeds (2003, 2007, 2015, 2019, 2023, 2027) with a third of the shards and the pool replaced every 37 s then had 5 false events, 4 paths falsely verified, and no other wrong answer.
We did not run them undisturbed. Three real servers with 16 vantage points, through a kill, a pause and a partition of the leader, reached a link failure of 15,601 paths in 3.5 s and broke no promise.

One shard of full size (25 vantage points, 250,000 destinations), 80 s into an event of 190,000 paths, in seconds of CPU on a busy machine:

| | First decision | Orders for all | Whole report |
|---|---|---|---|
| Cold | 8.9 | 9.5 | 10.4 |
| From a standby | 0.2 | 2.0 | 2.1 |
| The same, without sorting every path for the watch or drawing all its decks at once | 0.2 | 0.7 | 0.8 |

That standby held some 120 MB and took 0.39 of a core, most of it for the listing when we profiled an earlier build. A server stands by for about five shards on half a core,
so in such an event it will lag. How far, we have not measured.

## What the stories found in the model

| Story | Cause | Change |
|---|---|---|
| A change just before the destinations made no event | Each link to a destination has too few paths to be a suspect | One link stands for all of a hop's links to the ends of routes |
| A balancer at one vantage point hid a change at another | Its private addresses were marked as varying everywhere | The mark is for one vantage point |
| An event that lasted 4 s closed as unobservable | Checks aim at the blamed link, so the returns in its last second lowered its rank alone, and the blame passed to its neighbour | Stays in a spell's last second do not count for the rank |
| A black hole at one vantage point never came on | The others' stays outvoted it | They count as little when the switch is refined as when it is first fitted |

## No probe reads an event

A test plays one story with the pool's grouping, with no events, and with all switches in one, and compares every probe. It found what a test of imports could not:
the store questioned a trace's carried hops if a round had reported the path, and the chores then probed those.
They are now questioned for any path that a switch may have moved, and a round keeps a route from being current without asking for a probe.
