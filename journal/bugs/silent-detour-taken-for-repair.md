# A detour whose router fell silent passed for a repair

**Found by.** An independent model, testing the running cluster.

**How it showed.** A router failed for good, and its paths took a detour of one hop. That hop then stopped answering traceroutes. Some 20 s later the event closed as `undone`.

**Cause.** Checks of the site drew no reply, so the panel had paths traced. A silent hop matches any, so each trace equalled its path's old route and voted for the undo.

**Tried, and undone.** [The patch](silent-detour-taken-for-repair.patch) gives no vote to a trace that differs from the old route only by silence at the event's own hops.
Its first form failed `TestAFaultThatHealsOntoASilentHopIsUndone`, so it was narrowed to detours as long as the old route. The finder's script then passed, and 24 paired drawn runs showed no difference beyond chance.

A second model showed the price, on the first form. Where the mended router does not answer, the event stayed open, and the link's next failure got no page. The narrow form still leaves such an event open if its detour is as long.
Both cases give the same traces, and a missed page is the worse mistake.

**Fix.** The round closes as `repair_unseen`, which is true in both cases, by [one closing rule](../one-closing-rule.md).

**Test.** `TestADetourWhoseRouterFallsSilentIsNoRepair`.
