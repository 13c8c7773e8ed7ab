# Noise and stale imports make false events

**Found by.** An independent model reviewing and testing release 0.1.0.

**How it showed.** 65 of 3,629 events under 0.1.0, and 183 of 4,060 under the new planner.

**Cause.** A patch of stale imports, or a balancer with one silent way, looks like a small change.

**Fix.** **Open.** Nothing was tried beyond the rules that [the planner](../../docs/planner.md) has.

**Test.** Its row in `knownissues`, which is expected to fail.

**Cost.** Nothing yet.

**Attempts that failed.** None is on record.
