# `analyze` hid an event behind a return, and took a return for an event

**Found by.** An independent model replaying incidents from the field.

**How it showed.** A hop lost for good in the round of an undo was in no event. With 3 of 20 probes gone, the return of the rest was a second event.

**Cause.** Returns were judged by path and moment after losses had been grouped, and only once 90% were back.

**Fix.** Each loss of a hop is judged before grouping. It is a return if the hop was joined while the path was away, and left as the old one came back.

**Test.** `TestAReturnIsNoEventAndHidesNone`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.

**Afterwards.** An independent model showed that the first fix took any loss with no new hop for a return, which hid an outage on a detour. A return must now join the
old hop, and mostly hops that the path had crossed before, or else end in silence there.

That in turn made an event of the return from a detour with a second zone. A hop that is dropped in the very trace that shows the old one back is part of the return,
unless the route broke.
