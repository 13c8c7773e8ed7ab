# Some discovered routes have a wrong or missing hop

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** About one in 145, after a vantage point's first 1,000 paths.

**Cause.** Discovery carries the hops that other paths share, and does not probe them.

**Fix.** **Open.** The hops are marked as carried, and a later probe of one corrects it. Measuring every hop would about double the cost of discovery.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** None is on record.
