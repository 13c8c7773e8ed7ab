# The planner panicked on a look that outlasted a split

**Found by** a tester, a model, on two simulated seeds. `lookAt` found no panel, when an event had been split and the new one had ended at once.

**Cause.** A part of a site is made anew when it gains latecomers, is regrouped or sheds paths, and checks that are under way still refer to the old one. A split passes on only the present parts.
So an old part said that its event was open, while its site belonged to one that had ended. Where the new event was open, a sample's reply proved the path for the event that had given it away.

**Fix.** `Part.lapsed` drops a reply if the part's event has ended, or is no longer its site's. Samples, traces, looks and the tests of swaps all ask it.

**Test.** `TestLooksThatOutlastASplitAndTheNewEventsEndAreDropped` panics at the same line without the fix.
