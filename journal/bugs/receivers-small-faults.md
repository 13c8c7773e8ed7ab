# Three faults in serving receivers

**Found by** an independent model, against mock receivers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| PagerDuty, down for three days, never got its resolve | A notice of which the template made nothing counted as accepted, so the waiting one passed for refused, and was folded | Such a notice is only dropped | `TestANoticeThatIsNotSentDoesNotShowAWebhookToWork` |
| What was given up for a removed receiver showed nowhere | It was hidden with that receiver's backlog | Only the backlog is hidden | `TestWhatWasGivenUpIsShown` |
| A reload forgot `Retry-After` | The pause was the courier's, which a reload replaces | The server keeps it | `TestAWebhookThatAsksForAPauseGetsIt` |

**Cost.** None. A new leader still knows of no pause until it is asked for one.
