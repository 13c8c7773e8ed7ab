# A trace that straddled a repair was frozen as the new route

**Found by.** An independent model testing the core.

**How it showed.** Of 360 hosts that went dark and came back, up to 3 were frozen as rerouted, with a silent hop before the destination that no packet met.
At 5% loss such a hop was served as current. A detour that ended during a trace was frozen a hop short.

**Cause.** A destination answers every TTL from its own on, so probes that are lost at its own add a hop. A trace asked again only the hops that had answered,
and took a second look that drew no reply for agreement. A round then kept the last route that it had seen, though only once.

**Fix.** A trace that finds a new route asks the silent TTL before its end twice more once all else is settled, and five times in all.
A second look beside a change is tried three times, and if it meets silence the hop before is asked too. A round passes over a route that was seen once as the path came back, if it has no hop of its own and the detour before it was seen twice.

**Test.** `TestATraceThatStraddlesARepairInventsNoSilentHop`, `TestAFewLostRepliesOfTheDestinationInventNoSilentHop`, `TestASecondLookIsNotPassedByALostReply`,
`TestASecondLookThatMeetsSilenceGoesFurtherBack`, `TestATraceThatStraddledTheUndoIsNotFrozenAsTheNewRoute`.

**Cost.** Two more probes, and one more wait, for a discovery or a change whose last router is silent.

**Attempts that failed.** Retrying every second look took a trace of random replies past its bound of 400 probes.
Retries alone left 3 of 450 paths a hop short, where the route that they came back to is silent at that TTL.
