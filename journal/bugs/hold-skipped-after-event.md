# An outage that had outlived its event closed without a hold

**Found by.** Two testers, both models.

**How it showed.** A link was repaired but for four paths, so its event closed and the alert fired on. Those came back for 7 s, with a hold of 90 s. The pager got the all-clear at once, and a second page 18 s later.

**Cause.** The hold counted from the event's end, so that the wait for a large repair's checks does not add to it. It did so even if traces had since shown that the outage went on.

**Fix.** Once traces after the event's end find enough paths cut off to match the rule, the hold counts from when too few are.

**Test.** `TestAnOutageThatOutlivesItsEventHasAHoldOfItsOwn`. Four older tests expected such a closing within 10 s or a minute of the repair, against the manual. They now check that nothing is said for the hold, and then allow the same time as before.

**Cost.** Such an alert closes a hold later.
