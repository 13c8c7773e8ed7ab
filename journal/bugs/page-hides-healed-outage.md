# Three answers that the page lacked

**Found by** independent models, in a browser.

| How it showed | Cause | Now |
|---|---|---|
| An outage that ended in a detour read as plain "rerouted" | The list and the search never read `healed` | Both give that count |
| A path in a black hole read "∅ → ∅" | Its predicted route ran out in a gap, which is no change | The row says after which hop it is not known. Marking the rest as lost would claim too much |
| `impact` of a private address asked for a vantage point | The page could name none | It has a field for one |

**Tests.** Those of `web/harm_test.go`. There is no cost, and no attempt failed.
