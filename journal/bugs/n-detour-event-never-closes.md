# A detour's failure stayed open after the repair, and hid the link's next failure

**Found by.** An independent model testing the core under load.

**How it showed.** A link failed, then its detour, and both were repaired. The second event stayed open, and after an election the first did too.
The link's next failure was then taken for the second event's undo, so no event was open while 300 paths were on the detour.

**Cause.** The panel counted a path as back only at the event's own site, which lay on a detour that no path used any more.
Any change onto that detour looked like a return. A new leader did not know that the second event lay on the first's detour, and never asked those paths.

**Fix.** A path that an earlier event had brought to a site has a *home* once that event is undone: its route from before. If nine in ten of an event's paths have one,
the panel traces them for it, and otherwise only the rest decide. A change that leaves the earlier event's failed link is no return from the later one.
A new leader reads the first event's old routes from the shard, and keeps each path's earlier routes in order.

The test showed two more faults. A new pool settled the second event as an echo, since it had counted the returns and not the event's own changes.
And a path that was traced on an undone detour just as the link failed again was taken to be there for good, and missed the round. That now takes two traces, 12 s apart.

**Test.** `TestTheFailureOfADetourEndsWithTheFirstAndHidesNoLaterOne`, `TestTheFailureOfADetourOutlastsTheFirstWhileItKeepsOtherPathsAway`.

**Cost.** Two more traces of a path that stays on an undone detour.

**Attempts that failed.** At first a home was the oldest route that the shard still had. Beside a long flap that was the event's own detour, and `eval` showed
false undos. `TestAnEventsOwnDetourIsNoHomeHoweverLongAnotherLinkFlaps` holds that. A home is known for ten minutes after the first event's undo, which is as long as its ledger stays in memory.

## In a later round

A record made under faults showed it again, where the link had failed once before and many paths were still stored on that round's route. It needs no fault.
The second round's detour was not marked as undone, since the path had moved on from it. So it passed for the home, and the second event stayed open
and lent its routes to later rounds. Such a detour is [now marked](n-old-route-is-an-undone-detour.md), and a home is sought before it.
`TestTheFailureOfALaterRoundsDetourEndsWithIt` shows it.
