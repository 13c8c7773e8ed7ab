# What lost hidden links have moved

## The problem

A loss was weighed once, alone, on the topology of its moment. A tester showed four missed pages and false all-clears from that:
[two links at once](bugs/hidden-fibre-cut-pages-nobody.md), [two in a row](bugs/hidden-second-link-all-back.md),
[a silent shard](bugs/hidden-fault-waits-for-shard.md) and [a flap](bugs/hidden-flap-with-other-steps.md).

## The rule

`igp.Detours` owns it. At each change of the topology, and every 10 s, a step starts on the present topology with every link put back that has left
since it was last undisturbed. The links are then taken out again, oldest first, and each that lies on its way by then has moved it.
The docket offers all of that each time, and only steps that no event of that link has are opened.

| Option | Verdict |
|---|---|
| Keep an event open while any of its steps is away | It names a mended link, and calls 107 paths away when 7 are. A router's event once did so, and hid later failures. Not built |
| Put a step in the event of every lost link on its whole way | The second failure pages though nothing moved. Not built |
| Compare every step with the topology that has all of the last day's links | A change of metric, or a new destination, would open an event at a link that was retired that morning. Not built |
| **Each step has its own starting time** | Chosen. An undisturbed step costs nothing more, and a new leader needs only the open events |

An event whose links are back waits while a loss that cannot be judged yet has some of its steps, for 30 s at most unless that flaps. So there is no moment at which no event has them.

## Wrong guesses

- A step was first judged hidden by its way just before each loss. The random stories found one with a direct link and a tunnel of equal cost: it lost the tunnel, then the link, and was in no event as sure. It now counts as hidden if any of its ways since its starting time was.

## What it costs, and what is left

- A fault can be two events at one link, if more steps turn out to depend on it later.
- An event stays open until its own link is back, even if another repair has taken its paths home.
- An event that takes paths over is dated at its link's failure.
- While routes contradict the topology, events still end, and none takes their paths over.
- A new leader knows only of open events and the last ten minutes. Steps that only a silent shard has, and that were moved before that, get no event.
