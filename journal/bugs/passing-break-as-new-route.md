# A refusal of half a second stayed a path's new route

**Found by** CI: `TestChangewatchAgreesWithScamper` failed about once in 70 runs, and no run's data had been kept. We ran the lab 160 times with release 0.3.0, four at once on a busy machine, and three failed.

**How it showed.** In two of them, one path of 144 had `edge north (unreachable)` as its event's new route two minutes after it had arrived by the detour. A user would read that a customer is cut off. Both histories were the same:
refused for half a second, a loop between two routers for two seconds, and then the detour.

**The cause.** Triage compares a change with the route just before it. The step from the refusal to the loop leaves no site of the link's event, so it went to another, and so did the step from the loop to the detour.
A round's new route ends where another event takes the path on. The old route already stepped back over such breaks, whatever triage had made of them. The new one did not step forward.

**The fix.** A route that follows a break within 10 s, and still keeps off the round's sites, is that round's. After a longer break, the break stays the new route, since that is the harm that the event did. It changes what a closing round stores, so it begins at cluster version 2.

**The test** is `TestAPassingBreakIsNoNewRouteThoughAnotherEventWasGivenItsEnd`, with that history.

**The cost** is one comparison for each later route of a path in an event. It was not measured.

**What is left.** In one of the two runs the loop was also shown as an event of 21 paths for a minute, which is `one-cause-two-events`.
The third failure was not Changewatch's answer: scamper had not traced all paths alike twice within its minute, at a load of about 100 on 32 cores. Why was not traced.
