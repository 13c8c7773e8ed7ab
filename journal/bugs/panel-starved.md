# An event that could not be looked at was never shown, or closed late

**Found by** an independent model, playing the stories on more seeds.

**How it showed.** A black hole whose paths had all been traced stayed unshown until it was given up. So did cuts behind a router that rations its refusals.

**Causes.** An event is shown and closed by its panel's looks, and three things left it none.

| What | Fix |
|---|---|
| Roll calls book a router without asking. One that had failed seemed to allow a probe a second, and so was booked for minutes | It is booked 2 s ahead at most |
| One event's traces were charged to the share of all, without limit | That debt is 3 s at most |
| A look that drew no reply counted only in a black hole | It is away wherever the destination used to answer |

**Tests.** `TestAHoleIsNoEchoOfARepairThatTakesMostOfItsPathsHome`, `TestALastingFaultBesideAnUndoIsReportedWhole` and `TestAWithdrawalHasAllItsPrefixes`, in that order.
