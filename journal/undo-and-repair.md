# Telling a repair from a failure, and when an event is over

**The problem.** Half of the drawn runs showed a repair as a new event (a ghost), and a third had a round open 40 s after its repair. Printing the history of each ghost's first witnesses sorted them at once:

| Witnesses went | Share | What was done |
|---|---|---|
| From a detour into a loop | 2 in 5 | [Wait for the undo](bugs/repair-loops-shown.md) |
| Back to a first route, from a move that no shown event had | 2 in 5 | [Take it for a return](bugs/missed-paths-return-as-event.md), if an undone event can have made the move |
| From a detour to a third way, or into another fault | 1 in 5 | Left |
