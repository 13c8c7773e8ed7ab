# A long list of exclusions kept a prober from starting

**Found by.** An independent model testing the prober.

**How it showed.** With 150,000 exclusions and a link of 10 Mbit/s, a prober downloaded 72 MB in a minute and sent no probe.

**Cause.** The reply that grants a lease carried the list, and a prober refuses a grant that took over a second, since it sets its clock by it.

**Fix.** A list of over 100 follows in the next reply, which may take 6 s. A prober sends nothing until it has a policy. Only the server changed, so probers of
0.1.0 start too.

**Test.** `TestAProberOnASlowLinkStartsUnderALongListOfExclusions`.

**Cost.** One more call at a prober's start, within the second that it waits anyway.

**Attempts that failed.** None.
