# An outage behind a mended one kept that from paging again

**Found by** an independent model, on FRR routers.

**How it showed.** A hole in the core healed. 90 of its 840 paths stayed dark at another router, and paged. When the core failed again, four holds later, nothing did.

**Cause.** Any path that is still dark holds the first alert, so the new failure passed for a flap.

**Fix.** Dark paths hold only the rules that they match, so another customer's rule ends, and fires again. And if a later round matches a rule by more than those paths, the alert closes and opens in one moment. An update was not enough: PagerDuty and Alertmanager wake nobody for an alert that they hold. Alertmanager gets a further label, `round`, for the same reason.

The same goes for a rule that had ended while another held the alert. On FRR, a link died silently, and later its detour did: the second outage was only an update.

**What failed.** Letting paths that have paged under a later event hold only that alert. The first then closed with its paths dark, which `TestPathsThatARepairLeftCutOffPageOnce` and the manual forbid.

**Tests.** `TestAnOutageThatComesAgainWhileAFewPathsHoldItsAlertPages`, `TestThePathsThatHoldAnAlertDoNotPageAgainAsItsNextRound`, `TestOneCustomersDarkPathsHoldNoOthersRule`.

**Cost.** A webhook gets a `closed` notice while paths are dark. It says why, and the `opened` follows at once.

**Afterwards.** An independent model showed that one customer's new page used up another's, and that paths inferred from a customer's few dark ones paged that customer again. What holds an alert is now counted for each rule, and a guess is not enough. If the guess is a new event's, it still pages: `paged-on-inference`.

Once the reopening counted as the page, the outage's own event no longer fired under that rule, and a third event of the same paths paged: 4 runs of 5 on FRR. The second event now speaks for its paths all the same: `TestAnEventWhoseOutagePagedUnderAnEarlierOneSpeaksForItsPathsToALater`. With that third event present, 2 runs of 5 still page for it, which is `one-cause-two-events`. The reopening was kept, since the page that it adds was missed before.
