# Paths waited over twice the recheck bound

**Found by** two independent models, one testing the prober and one recording clients' requests.

**How it showed.** While `Trace` calls took four fifths of the budget, paths waited 133 s against a bound of 61. Paths back from a detour waited 42 s against 28.
Both scripts pass with the present planner. But in virtual time it still broke the bound in three stories of four: an event, a per-packet balancer, and routes that had gone silent.

**Cause.** Nothing kept the bound. A turn was a random share of the watch. It was lost if the path was busy or outdated, if its hop varied or rationed replies,
or if its order waited 6 s at the prober. Adding or removing any destination shuffled the whole round.

**Fix.** Turns are due by the clock, a quarter faster than the bound needs (`plan/turns.go`). They wait in a line of their own at the prober. A path that would be passed over
is probed at its end, unless it has just answered. A path's place in the round depends on its number alone.

**Tests.** `TestEveryPathIsProbedWithinTheRecheckBound`, `TestAPathsTurnGoesBeforeTheRestOfTheWatch` and `TestAPathKeepsItsTurnWhileOthersAreAdded`.

**Cost.** Under full load, turns take 29% of the watch's share in place of 23%. Orders have one more field, which a prober of 0.1.0 ignores.
`status` gives no bound under 2 s: orders come only five times a second, so a shorter one was never true.

**What failed.** Keeping the time of the next turn in milliseconds made every turn due at high budgets. Together with putting turns at the head of the watch's
own line, which kept old orders from being dropped, that filled 5 GiB in a minute.

**What remains.** A new leader finds its place in the round from a sample of 256, so an election can cost a few paths one turn.
