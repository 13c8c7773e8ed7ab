# A pause that was lifted during an upgrade came back at any later restore

**Found by.** An independent model, testing the running cluster.

**How it showed.** Probing was paused and resumed while a server of 0.3.0 remained. A restore long after the upgrade then paused the whole cluster.

**Cause.** A prober keeps what it remembers if a policy names no pause or budget, since that cluster may have been started empty by mistake. Before cluster version 2 a `resume` has no date, so it looked just like that.

**Fix.** A pause or budget with no date is remembered only while it is in force.

**Test.** `TestAProberForgetsAnUndatedRestraintThatItSawLifted`.

**Cost.** A pause or budget from before cluster version 2 that a backup lacks is now lost, if every prober that knew it works for an empty cluster before the restore.

**Not done.** Telling an empty cluster by the version of its rules. Its servers' own budget already raises that.
