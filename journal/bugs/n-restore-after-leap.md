# A running prober dragged a restored cluster's clock a week ahead

- **Found by** an independent model testing the operator's tools.
- **Showed as** `as_of` a week ahead 20 s after the restore of a backup from before a leap of the clock, with every wall clock right.
- **Cause:** a prober's time never stepped back, even under a new lease, and a new leader takes the time from the holder of a lease. Its clock also vouched for its spooled results from that week.
- **Fix:** a new lease sets back a clock that is over a minute ahead. Results that far ahead are not taken until their prober holds the lease, and by then they are dropped.
- **Test:** `TestAProberBringsNoTimeFromAClusterWhoseClockHadLeapt`.
- **Cost:** a prober that gets a new lease can no longer correct servers whose clocks are over a minute behind; one that kept its lease still does. A prober of 0.1.0 must be restarted.
- **Failed attempts:** none.
