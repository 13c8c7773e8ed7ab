# After one IPv6 trace, a lost IPv6 address took a vantage point offline

**Found by.** An independent model, testing the running cluster.

**How it showed.** The prober tracked only IPv4. Its unused IPv6 address was replaced, and no route was current from then on.

**Cause.** Any packet, even a one-off trace's, marked its IP version as in use for the life of the process.

**Fix.** That of [one-trace-blinds-prober](one-trace-blinds-prober.md).

**Test.** `TestNoOneOffTraceBlindsTheProber`.

**Cost.** None more.

**Attempts that failed.** None.
