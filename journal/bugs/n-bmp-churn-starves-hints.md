# One peer's BGP updates kept another's from being probed

**Found by.** An independent model testing the clients and connectors.

**How it showed.** While one peer sent ten updates a second, only 1 or 2 of 12 shifts that a quiet peer announced were found.

**Cause.** The feed serves its speakers in turn, but lets 100 hints a second through. The narrow place is the vantage point, which can pay for a few traces a
second and served the newest, whoever had spoken.

**Fix.** A hint names its speaker, and each vantage point serves the speakers in turn. When its queue is full, the one with most waiting loses its oldest.

**Test.** `TestABusySpeakersHintsHoldUpNoOthers`, `TestAHintAndItsRepeatNameTheirSpeaker`.

**Cost.** One more field in a logged hint. What a vantage point drops of the busy peer's own hints is still counted by no metric.

**Attempts that failed.** None.
