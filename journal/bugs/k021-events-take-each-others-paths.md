# Events swallowed each other, or one cause showed as many

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** A later event vanished into an earlier one, and a failure on a detour was not shown.

**Cause.** The event was the unit of search, record and answer, so a wrong guess of whose a change was spoilt all three.

**Fix.** Sites are found apart from events, and grouped afterwards: see [beliefs and causes](../beliefs-and-causes.md). **Still open:** two causes within seconds of each
other, and duplicates.

**Test.** `TestUnrelatedFailuresAtOneMomentAreTwoEvents`, `TestFailureFurtherAlongIsASecondEvent`. The rest is `two-causes-one-event` in `knownissues`.

**Cost.** See the benchmarks.

**Attempts that failed.** [Gates between ASes](../gates.md) gained nothing on fresh seeds.
