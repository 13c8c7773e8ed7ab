# One link's failure was shown as two events

**Found by** an independent model, in simulation at a budget of 30.

**How it showed.** A tenth of the paths had an event of their own, which paged again.

**Cause.** Another router of the AS had answered the failure by choosing another way. Its hop was found 4.5 s after the link, and places that only lie side by side were tied within 4 s.

**Fix.** A hop that still has paths has not failed itself, so it joins an emptied link of its AS for the 9 s that the search takes.

**Test.** `TestAHopThatLosesSomePathsJustAfterALinkOfItsASFailsIsPartOfThat`.

**Left.** Parts that are found later still. The scenario that first showed the bug has a third hop, of a hundredth of its paths. Its test, `TestOneLinksFailureIsOneEventOnASmallBudget`, passed for a while by luck, and passes again since [roots](../roots.md).
