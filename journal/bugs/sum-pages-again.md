# A sum paged again when the step that carried it was mended

**Found by** an independent model.

**How it showed.** Three steps each had an alert under a small rule, and the first also told of their sum under a large one. Its repair closed that page, and the second step's alert opened another.

**Cause.** The sum's rule lived and ended with the event of the alert that it happened to be added to.

**Fix.** That alert fires under the rule for as long as the other steps at its hops match it, and names them. Its other rules end.

**Weighed.** Moving the rule to another alert in silence would leave a pager with an incident that nothing resolves. Trading events, as parts do, would confuse the receivers that know both alerts.

**Test.** `TestASumOutlivesTheStepWhoseAlertCarriesIt`.

**Cost.** A webhook of the small rule gets `updated` when that step is mended, and `closed` only when the sum ends.
