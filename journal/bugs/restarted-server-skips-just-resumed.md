# A server that had just come back served long-unwatched routes as current

**Found by.** An independent model, testing the running cluster.

**How it showed.** A prober resumed, and a server restarted within 9 s. It served 985 of 1,000 unprobed routes as current, while the others said `just_resumed`.

**Cause.** The 9 s were counted on the time by which a server judges whether a prober is unheard. After a start that is up to 9 s ahead, which is safe for that question and wrong for this one.

**Fix.** They are counted on the prober's own reports, which are in the log. No server's clock is involved.

**Test.** `TestAServersClockDoesNotEndJustResumed`.

**Cost.** `just_resumed` lasts up to one call longer, 0.2 s.

**Attempts that failed.** None.
