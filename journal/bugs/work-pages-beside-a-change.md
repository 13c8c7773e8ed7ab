# Planned work that pages beside another change

Each was played on FRR routers, once unless it says otherwise, with a rule that the other change is too small to match.

| The work | The other change | Result |
|---|---|---|
| A core link, 440 paths | 36 paths shift, at once or 4 s before | No page |
| An uplink, 220 paths | 201 paths shift, 2 s before | No page |
| The same | The same, at once | **Pages in 3 plays of 3.** In the one that was read, the work's event was covered, but the shift's had 219 paths |
| The same | The same, 2 s later | **Pages in 1 of 4,** with 328 |
| One uplink of `p1` | Its other uplink, at once | Pages, and rightly: the paths are those of a failure of the next link |
| A peering, 600 paths | An uplink, at once or 4 s later | Paged in 3 plays of 4. The other change is probably not why: the next link has the same paths, and the play of the work alone was covered only by a router's message from its start |

So the window's judgement holds, and the fault is in grouping: the shift's event reports more paths than it moved, and that passes the threshold. Which paths those are was not checked.
Leaving a covered event's paths out of other events' counts would hide a real fault on the work's detour, so that was not tried. The incidents `shift-with-work` and `shift-after-work` repeat it.
