# The ledger

*Partly replaced by [facts](facts.md).*

## The problem

Every path that crosses a change zone must end up verified, or deferred with a reason. A background change near the edge
can cross hops that millions of paths share, and there are 20 million of those a day. Writing a state for each path of each zone
is out of the question, yet one event may truly need 3 million.

## Zones are rules; events have accounts

A change is committed with its observation, and stays on a replicated list until the planner gives it a fate, so a failover
cannot lose it. Its paths are never written down. When someone asks, they are worked out from the routes of that moment:
pending while there is no fate, then whatever the event's account says, and otherwise a state by the fate.
How a state came to rest on facts is in [facts](facts.md).

An event has one account for each vantage point that it touches. Up to 64 paths are a sorted list of 8 bytes each, since most
accounts are that small and an empty bitmap costs more than 20 of those. Larger ones are a bitmap for each state.
The limit of 64 is a guess that we did not tune. Counts are kept up with each move, so polling an event reads no paths.

## Following an event from any server

A cursor is the number of entries that the shard has applied, which means the same at every replica. To send only what moved,
a large account remembers its latest moves, up to its own size. That memory is not replicated or stored: a server that lacks it
sends the whole account, which is always right. A property test follows accounts from random versions, across restarts.

## Old and new routes are not stored

They are read from the history and the event's detours when asked for. For 3.0 million paths on 8 cores that took 0.8 s while
the new routes were predicted, and 2.4 s once all had been traced and had to come from rows (`internal/lab/storebench`, before encoding for the API).

Our first version applied a path's latest mismatching probe to every event's prediction. A test with two events on one path
failed: the second event's probe contradicted the first one's prediction, which then vanished. A probe now bears only on the event during which it was sent.

## Closing

At first, closing converted only pending paths. The seeded cluster simulation showed paths deferred as
`vantage_point_offline` long after the fault was over, in an event that would never look at them again. Paths that wait
for budget or for their vantage point now close with the event too.

Closing can leave a route wrong: a traced detour after an undo, or the old route of a path that a settled event only inferred.
Nothing would mark those once the ledger was gone, so each vantage point keeps a bitmap of them, served as not current until traced.
