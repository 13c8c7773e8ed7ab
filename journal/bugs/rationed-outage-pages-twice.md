# An outage behind rationed refusals made several events

**Found by** an independent model, on real processes. With half of the outage mended, 4 runs of 20 paged again.

**How it showed.** One router's refusals made up to four events, or a second round. One could close as `undone` while the router still refused others.
A firewall that rejects was far worse than the router with no route of the first report: about half of its stories failed.

**Cause.** Such a router has three looks: a refusal, silence just before it, and silence just after it. The planner took them for different faults.
A dark site did not take a refused trace, nor a refused site a dark one. Those changes stayed loose, and called a new roll after 35 s.
The pool kept a dark place apart from a refused one, as it does a hole from a reroute. And a firewall's refusal comes one TTL later, so it passed for a new hop, and its site was never dark.

**Fix.** `cause.Barrier` says where a change was stopped, and whether one router's refusals explain two. An outage takes the traces that match its own, and the pool joins such places.
Two places with no silence at all stay apart, since everyday withdrawals look so.

**Test.** `TestARoutersRationedRefusalsAndSilencesAreOneOutage`, and `TestRationedRefusalsThatAreHalfMendedAreOneOutage`, which first showed it.

| | Before | After |
|---|---|---|
| 144 stories with silent destinations, elections or small budgets, of which fail | 53 | 0 |
| 160 stories of a site or its upstream cut off, of which fail | 4 | 5 |
| Events for one `reject` rule on FRR, in one run | 2 | 1 |

**Cost.** A count for each traced change of an outage. In 28 pairs of drawn runs no share of events found, reached or undone moved by over 0.01. One more run had a `false_unseen`, and one fewer a late closing.

**What the fix broke.** An independent model had a router refuse one customer, and lose another on a different link 20 to 100 s later. They shared an event, so the second did not page, or was excused by the first one's window.
A barrier now has the next routers too. Places on different links are joined only within 9 s (`TestARoutersSecondCustomerThatFailsLaterHasItsOwnOutage`).
The table is from before that. Of 240 fresh stories after it, 2 have a second event. In one, a partial repair left whole links down, which go on as an event of their own.

**Left.** Where a vantage point's first router is the one that refuses, 3 stories of 80 still have two events, as before. That is part of `stories-on-lucky-seeds`.
