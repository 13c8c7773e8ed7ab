# A shard's loss closed the alert of a dead vantage point

**Found by.** A tester, a model.

**How it showed.** 15 s after `accept-loss` the pager got "is probing again, or is no longer meant to". The prober was still dead.

**Cause.** The roll call left out vantage points that were never heard, as the emptied shard took this one to be. One that is absent from it was taken for paused or removed.

**Fix.** They are in the roll call, and hold an alert. For ten minutes after a loss they also count as heard at that time, so that a site which died with its server pages. A new leader waits 20 s for an absent one.

**Test.** `TestAVantagePointThatALossHasLeftUnheardShouldStillBeProbing`, `TestASiteThatWasNeverHeardHoldsAnAlertAndRaisesNone`.

**Cost.** A vantage point that has never had a prober pages too, if its shard is lost.
