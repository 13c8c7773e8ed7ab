# An event that could not be looked at was never shown, or closed late

**Found by** an independent model, playing the stories on more seeds.

**How it showed.** A black hole whose paths had all been traced stayed unshown until it was given up. So did cuts behind a router that rations its refusals.

**Causes.** An event is shown and closed by its panel's looks, and several things left it none.

| What | Fix |
|---|---|
| Roll calls book a router without asking. One that had failed seemed to allow a probe a second, and so was booked for minutes | It is booked 2 s ahead at most |
| One event's traces were charged to the share of all, without limit | That debt is 3 s at most |
| A look that drew no reply counted only in a black hole | It is away wherever the destination used to answer |
| Younger events ask first, and one that was half undone took the whole share for minutes | Each incident has 4% of a budget to itself |
| Two events that shared their paths each waited for the other's end to show where home is | After 8 s with no vote, paths are traced and held against all their earlier routes |

A trace that only carried the site's hop over, to spare its router, also passed for a return. It now gives no vote.

**Tests.** `TestAHoleIsNoEchoOfARepairThatTakesMostOfItsPathsHome`, `TestALastingFaultBesideAnUndoIsReportedWhole`, `TestAWithdrawalHasAllItsPrefixes` and `TestAnEventThatIsHalfUndoneKeepsNoOtherOpen`, in that order. The last row and the carried hop were seen only in drawn runs (101067 and 100091).
