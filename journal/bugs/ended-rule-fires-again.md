# Two faults of rules that end while their alert goes on

**Found by** an independent model, with a real Alertmanager.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A resolved rule fired again for two minutes when a further rule matched | What an Alertmanager has yet to hear is kept for the whole alert, and put off every rule's end | A rule that had ended there by then keeps its end | `TestARuleThatHasEndedDoesNotFireWithAFurtherOne` |
| After a rule was renamed, its alert outlasted the outage | Only rules in force could end | One that is gone ends with the alert's last rule on outages | `TestARenamedRulesAlertClosesWhenItsPathsHaveADetour` |

**Cost.** A list of receivers for each ended rule. No attempt failed.
