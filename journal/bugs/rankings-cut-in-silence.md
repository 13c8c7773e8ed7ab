# Rankings were cut without a word

**Found by** an independent model, comparing the page with the command line.

**How it showed.** `impact` listed 8 of 60 customers, and its page 18. So did `event`, its page and its post-mortem.

**Cause.** The answers had no count of what was left out.

**Fix.** They have `left_out`. The command line points to `--top`, and the page offers more, also in the report and in a link's history. A window lists all its events.

**Test.** `TestAnImpactThatLeavesRowsOutSaysSo`, `TestThePageReadsAQuestionAsItWasMeant`.

**Cost.** `impact` still lists 1,000 rows at most. An alert's text names its five worst, and gives no count of the rest.
