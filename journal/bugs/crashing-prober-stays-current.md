# A prober that kept crashing kept its routes current

**Found by.** An independent model, testing the running cluster.

**How it showed.** It died within a second of each start, every 6 s. All 40 untrue routes were current 47 s after the last probe, and the share watched was 1.

**Cause.** A new process counted its idleness from its lease, and so said that it was watching during its quiet start.

**Fix.** A process is idle until it has sent a probe along a tracked path. One-off traces do not count.

**Test.** `TestAProcessIsIdleUntilItsFirstProbe`.

**Cost.** Every restart of a prober is now a gap in what was watched, of some 6 s at least, and its routes are `just_resumed` for 9 s unless they answer. Probers must be upgraded.

**Attempts that failed.** None was tried. Ignoring a new process's calls would have spared quick restarts, but a prober that died just after its first probes would still have counted as watching all the time.
