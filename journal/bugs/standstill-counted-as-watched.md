# A standstill of the servers counted as watched, and left untrue routes current

**Found by** an independent model, testing the running cluster.

**How it showed.** All servers stood still for 11 s, or their disks hung. The probers sent nothing for 9 s of it. Yet the share watched was 1,
and 70 to 96% of the routes, which had all changed meanwhile, were current at once.

**Cause.** A call told only of its own moment. The one made 6 s in, when the prober was not yet idle, waited in a socket and was taken on waking.
That split the silence into two parts, each too short to be `offline`. Its reply brought orders, so the next call was not idle either.
Any idle spell that began and ended between two calls was lost in the same way.

**Fix.** A call from the midst of a silence that has by now lasted 9 s vouches for nothing. And a prober says when it last became idle, which the leader logs as the report that never came.
Both are the leader's choice among entries that every release applies alike.

**Tests.** `TestACallThatWaitedOutAStandstillDoesNotHideIt`, `TestAnIdleSpellBetweenTwoCallsIsAGap` and `TestAProberTellsOfAnIdleSpellThatIsOver`.

**Cost.** A call gains a field, which 0.3.0 ignores. A prober of that release can still lose an idle spell within a silence of under 9 s.

**What remained** in a silence of under 9 s has [its own entry](current-in-short-silence.md).
