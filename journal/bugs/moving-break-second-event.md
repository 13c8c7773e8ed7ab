# An outage paged again as it ended

**Found by** an independent model, on FRR routers.

**How it showed.** A border link lost every packet until BGP's hold time ran out. 15 s after pings had recovered, a second event paged with "71 of 474 paths unreachable", and both stayed open.

**Cause.** While routes were withdrawn, traces found the dark paths refused at an earlier router. That change from one break to another was put to a roll call, which found the hop emptied.

**Fix.** A path that an event has cut short stays that event's when its break moves. A site that other paths have shown still takes it.

**Test.** `TestABlackHoleThatIsRoutedRoundAfterSomeRefusalsIsOneEvent`, which failed in 20 plays of 20.

**Cost.** A second fault that only cuts paths which are traced as cut off already gets no event of its own.

**Left.** A path that the outage has only inferred can still found the second event.
